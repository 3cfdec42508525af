"""What the console says beside its plots, in a real browser."""

import time

import numpy as np
import test_console
from browser import Console
from harness import eventually
from served import Site, write_some
from test_console import LEFT, RIGHT, at, load, ramp

browser, console, site = test_console.browser, test_console.console, test_console.site


def test_a_step_stops_at_a_record_of_any_sensor_in_the_picture(
        site: Site, console: Console) -> None:
    load(site.cluster, ramp("ticked", [0, 100, 200]) + ramp("listed", [30, 130]))
    for key, end in (RIGHT, 130), (LEFT, 30):
        console.open(site.url, dataset="event", plot="ticked", at=at(100))
        eventually(lambda: console.texts("#picture .value") == ["100", "30"] and console.plots())
        console.find("body").send_keys(key)
        eventually(lambda: console.view()["at"] != [at(100)])
        assert console.view()["at"] == [at(end)]


def test_the_image_of_one_sensor_names_it(site: Site, console: Console) -> None:
    load(site.cluster, ramp("north/relay", [0, 100, 200]))
    console.open(site.url, dataset="event")
    eventually(console.plots)
    written = console.driver.execute_script("""
        const written = [];
        CanvasRenderingContext2D.prototype.fillText = (text) => written.push(text);
        HTMLAnchorElement.prototype.click = () => {};
        document.querySelector("#save-image").click();
        return written;""")
    assert any("north/relay" in text for text in written)


def test_the_timeline_of_a_quiet_dataset_says_that_it_ends_now(
        site: Site, console: Console) -> None:
    last = write_some(site.cluster)
    console.open(site.url)
    eventually(lambda: console.text("#last").startswith("Now"), 15)
    now, record = console.text("#last")[4:-1].split(" (last record ")
    assert np.datetime64(record) == np.datetime64(last[:-1]) < np.datetime64(now)


def test_the_header_names_a_paused_node(site: Site, console: Console) -> None:
    write_some(site.cluster)
    console.open(site.url)
    eventually(console.plots)
    with site.cluster.paused(4):
        eventually(lambda: "node 4 does not answer" in console.text("#verdict"), 30)
    eventually(lambda: "node 4" not in console.text("#verdict"))


def test_long_names_are_shown_whole(site: Site, console: Console) -> None:
    load(site.cluster, [record for bay in (1, 2)
                        for record in ramp(f"{'a_very_long_substation/' * 4}bay-{bay}", [0, 10])])
    console.open(site.url, dataset="event")
    eventually(lambda: len(console.texts("#sensors .list span")) == 2)
    assert console.driver.execute_script(
        "return [...document.querySelectorAll('#sensors .list, #sensors .list span')]"
        ".every(each => each.scrollWidth <= each.clientWidth)")


def test_an_error_gives_its_times_as_the_page_does(site: Site, console: Console) -> None:
    old = write_some(site.cluster)
    site.cluster.run("dataset", "set", "live", "--retention", "2s", "--yes")
    eventually(lambda: site.cluster.run("at", old, expect=None).returncode == 4)
    console.open(site.url, follow=600, at=at(0))
    said = eventually(lambda: console.text("#picture .note.bad"))
    assert "2020-01-01 00:00:00 is past the retention" in said and "@" not in said


def test_a_damaged_link_is_explained(site: Site, console: Console) -> None:
    load(site.cluster, ramp("pmu", [0, 100, 200]))
    console.open(site.url, dataset="event", list="pict", plo="pmu", to=at(100)[:15],
                 **{"from": at(0)})
    eventually(console.plots)
    said = console.text("#damage")
    assert all(part in said for part in ("list=pict", "plo=pmu", "to=2020-01-01T00:0", "from="))
    console.click("#zoom-in")
    assert console.texts("#damage") == []
    console.driver.refresh()
    eventually(console.plots)
    assert console.texts("#damage") == []


def test_a_time_may_be_given_from_now(site: Site, console: Console) -> None:
    def seconds_ago(field: str) -> float:
        stamp = np.datetime64(console.view()[field][0][:-1], "ns")
        return time.time() - int(stamp.astype(np.int64)) / 1e9

    write_some(site.cluster)
    console.open(site.url, follow=600)
    eventually(console.plots)
    console.type("#from", "now-1h30m\n")
    assert 5399 < seconds_ago("from") < 5460
    console.type("#instant", "now-2.5m\n")
    assert 149 < seconds_ago("at") < 210
    console.type("#instant", "now-5x\n")
    assert "now-5s" in console.find("#instant").get_attribute("validationMessage")
