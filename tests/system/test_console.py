"""The console, in a real browser."""

import csv
import json
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from browser import Console, chromium, chromium_as
from harness import Cluster, eventually, pause_process
from python_package import freezeframe as ff
from served import MARKUP, Site, TlsSite, write_some
from usage import SECOND, shifted

START = np.datetime64("2020-01-01T00:00:00", "ns")
MS = np.timedelta64(1, "ms")
RIGHT, LEFT = "\ue014", "\ue012"


@pytest.fixture
def site(cluster: Cluster) -> Site:
    return Site(cluster)


@pytest.fixture(scope="module")
def browser() -> Iterator[Console]:
    with chromium() as console:
        yield console


@pytest.fixture
def console(browser: Console) -> Iterator[Console]:
    yield browser
    browser.driver.get("about:blank")
    faults = [entry for entry in browser.driver.get_log("browser") if entry["source"] != "network"]
    assert faults == []


def at(ms: float) -> str:
    return f"{START + np.timedelta64(round(ms * 1e6), 'ns')}Z"


def load(cluster: Cluster, records: list[dict[str, Any]], rate: float = 0) -> None:
    """Makes the archive `event`. Each record's time is in milliseconds from START."""
    cluster.run("dataset", "create", "event", "--archive")
    for sensor, values in {each["sensor"]: each["values"] for each in records}.items():
        channels = [f"{name}:{'bool' if type(value) is bool else 'float64'}"
                    for name, value in values.items()]
        cluster.run("sensors", sensor, "--add", ",".join(channels), "--rate", rate,
                    "--dataset", "event")
    lines = [json.dumps(each | {"time": at(each["time"])}) for each in records]
    cluster.run("write", "--dataset", "event", input="\n".join(lines))
    cluster.run("dataset", "finish", "event")


def ramp(sensor: str, times: Any) -> list[dict[str, Any]]:
    return [{"sensor": sensor, "time": ms, "values": {"n": ms}} for ms in times]


def test_it_never_shows_old_state_as_current(site: Site, console: Console) -> None:
    def says(words: str, *tones: str) -> None:
        eventually(lambda: any(words in console.text(f"#verdict.{tone}") for tone in tones), 30)

    def is_live() -> None:
        says("Live", "good", "warn")
        eventually(lambda: console.texts(".member")[3:] and " now" in console.text("#lag-now"))

    def is_unknown(why: str) -> None:
        says(why, "bad")
        assert console.texts(".member, #lag-now") == [] and console.text("#unknown")

    cluster = site.cluster
    source = cluster.spawn("simulate", "--seconds", 600, "--json")
    console.open(site.url, tab="cluster")
    is_live()
    pause_process(site.process.pid)
    is_unknown("the server does not answer")
    site.process.send_signal(signal.SIGCONT)
    is_live()
    source.kill()
    says("No sensor has reported for", "warn")
    cluster.kill(4)
    cluster.kill(5)
    says("nodes 4 and 5", "bad")
    assert console.texts(".held .down") == ["4", "5"]
    cluster.down()
    is_unknown("is the cluster running?")
    cluster.up()
    says("No sensor has reported for", "warn")

    console.open(site.url, follow=600)
    eventually(lambda: console.texts("#picture .stale") and console.plots())
    site.process.kill()
    says("the server does not answer", "bad")
    assert console.find("#plots .content").value_of_css_property("filter") == "grayscale(1)"


def test_it_follows_the_frontier_and_loads_nothing_from_elsewhere(
        site: Site, console: Console) -> None:
    write_some(site.cluster)
    # So long a window moves by whole seconds, which leaves both of the plot's scales as they were.
    console.open(site.url, follow=10_000)
    seen: set[float] = set()

    def has_moved_twice() -> bool:
        seen.update(plot["places"][0] for plot in console.plots().values())
        return len(seen) > 2

    eventually(has_moved_twice)
    resources = console.driver.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resources and all(url.startswith(site.url) for url in resources)


def test_it_shows_every_channel_and_names_only_as_text(site: Site, console: Console) -> None:
    names = [f"c{n}" for n in range(126)] + [MARKUP]
    with ff.connect(site.cluster.file).writer() as writer:
        writer.declare(MARKUP, dict.fromkeys(names, "float64") | {"count": "int64", "mode": "U8"},
                       units={name: "kV" if n % 2 else "A" for n, name in enumerate(names)})
        values: dict[str, Any] = {name: n for n, name in enumerate(names)}
        stamp = writer.append(MARKUP, values | {"count": 2**62 + 1, "mode": "auto"}).stamp
    site.cluster.run("at", f"{stamp}Z", "--wait", "60s")
    console.open(site.url, follow=600)
    # The window ends at a round instant, which may at first be before the record.
    eventually(lambda: console.texts("#picture .value") and len(console.plots()) == 3 and
               "no records" not in console.text("#plots .note"))
    plots = console.plots()
    drawn = [line[0][0] for unit in ("A", "kV") for line in plots[unit]["lines"]]
    assert sorted(drawn) == list(range(127))
    assert console.texts("#picture .value") == [*map(str, range(127)), str(2**62 + 1), "auto"]
    assert console.text("#channels .note") == "128 of 129 channels plotted"
    assert MARKUP in console.texts("#sensors span") and MARKUP in console.texts(".trace")
    assert not console.driver.find_elements("css selector", "img")

    console.click("#no-channels")
    console.click("#channels [name=c1]")
    eventually(lambda: list(console.plots()) == ["kV"])
    assert console.text("#channels .note") == "1 of 129 channels plotted"
    assert console.download("range").splitlines()[0] == "sensor,stamp,time,flags,c1,units.c1"


@pytest.mark.parametrize("rate", [100, 0])
def test_lines_stop_at_gaps_and_leave_out_bad_data(site: Site, console: Console, rate: int) -> None:
    holed = ramp("holed", [ms for ms in range(0, 1000, 10) if not 300 < ms < 500 and ms != 700])
    holed[10] |= {"values": {"n": -1}, "flags": ["bad_data"]}
    load(site.cluster, holed + ramp("whole", range(3, 1000, 10)), rate)
    console.open(site.url, dataset="event", plot=["holed", "whole"])
    lines = eventually(console.plots)["n"]["lines"]
    assert [(run[0], run[-1]) for run in lines[0]] == [(0, 90), (110, 300), (500, 690), (710, 990)]
    assert lines[1] == [list(range(3, 1000, 10))]
    assert console.columns_of("bad") > 0 and "bad data" in console.text("#plots .note")
    console.point(0.4).perform()
    assert console.texts("#readout td")[:2] == ["holed n", "no data"]
    console.type("#instant", "00:00:00.1\n")
    eventually(lambda: console.texts("#picture .untrusted") == ["-1"])


def test_a_summary_hides_neither_one_missing_frame_nor_one_bad_one(
        site: Site, console: Console) -> None:
    records = ramp("pmu", [ms for ms in range(1, 9000) if not 2000 < ms < 3000 and ms != 6000])
    records[999] |= {"values": {"n": -1}, "flags": ["bad_data"]}
    load(site.cluster, records, rate=1000)
    console.open(site.url, dataset="event", list="gaps")
    plot = eventually(console.plots)["n"]
    assert len(plot["lines"][0]) == 2 and min(plot["lows"][0][0]) == 1
    assert "2 gaps in pmu · bad data left out" in console.text("#plots .note")
    assert console.columns_of("bad") > 0 and console.columns_of("warn") > 0
    assert console.texts("#gaps td:first-child") == ["pmu", "pmu"]
    console.open(site.url, dataset="event", **{"from": at(4000), "to": at(8000)})
    assert len(eventually(console.plots)["n"]["lines"][0]) == 1 and console.columns_of("warn") > 0


def test_the_pointer_and_keys_move_a_view_that_the_address_holds(
        site: Site, console: Console) -> None:
    def window() -> list[int]:
        ends = [np.datetime64(console.view()[end][0][:-1]) for end in ("from", "to")]
        return [round((end - START) / MS / 20) * 20 for end in ends]

    def picture_is(ms: int) -> None:
        eventually(lambda: console.texts("#picture .value") == [str(ms)])
        assert console.view()["at"] == [at(ms)]

    load(site.cluster, ramp("pmu", range(0, 2001, 20)), rate=50)
    console.open(site.url)
    console.find("option[value=event]").click()
    eventually(lambda: console.text("#timeline span") ==
               "First 2020-01-01 00:00:00 Last 2020-01-01 00:00:02" and console.plots())
    assert window() == [0, 2000]
    console.point(0.1, drag_to=0.6).perform()
    assert window() == [200, 1200]
    console.settle()
    console.point(0.6, drag_to=0.4, shift=True).perform()
    assert window() == [400, 1400]
    console.settle()
    console.point(0.5).click().perform()
    picture_is(900)
    assert console.texts("#readout td") == ["n", "900"]
    console.find("body").send_keys(RIGHT * 3 + LEFT)
    picture_is(940)
    assert console.download("picture").splitlines()[1].endswith(",940")
    assert len(console.download("range").splitlines()) in (51, 52)

    address, before = console.driver.current_url, console.plots()
    console.driver.back()
    eventually(lambda: "at" not in console.view() and console.texts("#picture .value") != ["940"])
    console.driver.get("about:blank")
    console.driver.get(address)
    picture_is(940)
    assert eventually(console.plots) == before


def test_events_lead_to_their_picture(site: Site, console: Console) -> None:
    load(site.cluster, [
        {"sensor": name, "time": ms, "values": {"amps": 900 if ms >= trip - 20 else 5,
                                                "trip": ms >= trip}}
        for name, trip in (("east", 540), ("west", 500)) for ms in range(0, 1000, 10)], rate=100)
    console.open(site.url, dataset="event", list="events")
    eventually(lambda: console.texts("#events td:nth-child(3)") == ["west", "east"])
    assert console.texts("#events td:nth-child(2)") == ["", "+40 ms"]
    console.type("#where", "amps > 800\n")
    eventually(lambda: console.texts("#events td:nth-child(5)") == ["amps > 800 begins"] * 2)
    assert len(console.download("events").splitlines()) == 3
    console.click("#events td:nth-child(3) button")
    console.click("#events td button")
    assert console.view()["at"] == [at(480)] and console.view()["plot"] == ["east", "west"]
    console.type("#where", "volts > 1\n")
    eventually(lambda: "volts" in console.text("#events .note.bad"))
    assert console.texts("#events td") == []


def test_late_records_are_shown_only_if_asked_for_and_look_different(
        site: Site, console: Console) -> None:
    def write(stamps: Any, expect: int) -> None:
        site.cluster.run("write", expect=expect, input="\n".join(
            json.dumps({"sensor": "pmu", "time": f"{stamp}Z", "values": {"n": -1}})
            for stamp in stamps))

    with ff.connect(site.cluster.file).writer() as writer:
        first = writer.append("pmu", {"n": 1}).stamp
    site.cluster.run("at", f"{first}Z", "--wait", "60s")
    write([first - n * 100 * MS for n in range(30, 20, -1)], expect=9)
    console.open(site.url, plot="pmu", at=f"{first - 2000 * MS}Z",
                 **{"from": f"{first - 5000 * MS}Z", "to": f"{first}Z"})
    assert eventually(console.plots)["n"]["late"] == [[]] and console.columns_of("late") == 0
    for part in ("plots", "picture"):
        eventually(lambda: "late records exist" in console.text(f"#{part} .note"))
    console.click("#late")
    eventually(lambda: console.plots()["n"]["late"] == [[[-1] * 10]])
    assert console.columns_of("late") > 0 and console.texts("#picture .value.late") == ["-1"]

    eventually(lambda: console.text("#pin"))
    console.type("#instant", f"{first - 4000 * MS}Z\n")  # This read needs no recent revision.
    eventually(lambda: "no record yet" in console.text("#picture td"))
    console.click("#pin")
    pinned = console.driver.current_url
    write([first - 2000 * MS], expect=9)
    console.click("#pin")
    eventually(lambda: console.plots()["n"]["late"] == [[[-1] * 11]])
    console.driver.get(pinned)
    eventually(lambda: console.plots()["n"]["late"] == [[[-1] * 10]])


def test_a_window_that_reaches_past_the_retention_shows_what_is_left(
        site: Site, console: Console) -> None:
    old = write_some(site.cluster)
    site.cluster.spawn("simulate", "--seconds", 600, "--json")
    site.cluster.run("dataset", "set", "live", "--retention", "3s", "--yes")
    eventually(lambda: site.cluster.run("at", old, expect=None).returncode == 4)
    console.open(site.url, follow=600, plot="pmu-00000")
    eventually(lambda: any(plot["lines"][0] for plot in console.plots().values()))


def test_expiry_that_overtakes_every_read_leaves_something_to_show(
        site: Site, console: Console) -> None:
    old = write_some(site.cluster)
    site.cluster.spawn("simulate", "--seconds", 600, "--json")
    site.cluster.run("dataset", "set", "live", "--retention", "8s", "--yes")  # It steps by 1 s.
    eventually(lambda: site.cluster.run("at", shifted(old, SECOND), expect=None).returncode == 4)
    console.open(site.url, tab="cluster", follow=600, plot="pmu-00000")
    console.driver.execute_script("""
        const prompt = fetch;
        fetch = (url, options) => new Promise((go) => setTimeout(go, url.includes("t0=") * 1200))
            .then(() => prompt(url, options));""")
    console.click("[data-sets=tab] [value=records]")
    eventually(lambda: any(plot["lines"][0] for plot in console.plots().values()))


def test_it_finds_one_of_40_000_sensors(site: Site, console: Console) -> None:
    names = [f"Station-{n // 100}/pmu-{n % 100}" for n in range(40_000)]
    with ff.connect(site.cluster.file).writer() as writer:
        writer.declare(names[:-1], {"hz": "float32"})
        writer.declare(names[-1], {"hz": "float32"}, tags={"kind": "spare"})
        writer.append_many(names, {"hz": np.arange(40_000)})
    site.cluster.run("at", "now", "--sensors", names[0], "--wait", "60s")
    console.open(site.url, follow=600)
    eventually(lambda: console.text("#sensors .note") == "1–50 of 40,000 sensors")
    eventually(lambda: "50 of 40,000 sensors" in console.text("#picture .note"))
    assert len(console.download("found").splitlines()) == 40_001
    assert len(console.download("picture").splitlines()) == 51
    console.type("#search", "station-123/")
    eventually(lambda: console.text("#sensors .note") == "1–50 of 100 sensors")
    console.click("#next-page")
    console.click("#sensors [name='Station-123/pmu-99']")
    eventually(lambda: [{value for run in line for value in run}
                        for line in console.plots()["hz"]["lines"]] == [{0}, {12_399}])
    console.type("#search", "kind=spare")
    eventually(lambda: console.texts("#picture .value") == ["0", "12399", "39999"])
    largest = console.driver.execute_script(
        "return Math.max(...performance.getEntriesByType('resource')"
        ".filter(entry => !entry.name.includes('csv')).map(entry => entry.decodedBodySize))")
    assert largest < 200_000


def states(sensor: str, values: dict[int, bool]) -> list[dict[str, Any]]:
    return [{"sensor": sensor, "time": ms, "values": {"trip": on}} for ms, on in values.items()]


def rows_of(console: Console, download: str) -> list[dict[str, str]]:
    return list(csv.DictReader(console.download(download).splitlines()))


def test_the_pictures_download_has_the_rows_on_the_screen(site: Site, console: Console) -> None:
    names = ["east/relay", "north/relay", "south/relay", "west/relay"]
    load(site.cluster, [record for name in names for record in ramp(name, [0, 10])])
    console.open(site.url, dataset="event", plot=["north/relay", "south/relay", "gone"],
                 search="east")
    eventually(lambda: console.texts("#picture td:nth-child(3)") ==
               ["ok", "ok", "no such sensor", "ok"])
    assert sorted(row["sensor"] for row in rows_of(console, "picture")) == names[:3]


def test_the_picture_stands_still_with_its_box(site: Site, console: Console) -> None:
    def shown() -> tuple[str, str]:
        box, stamp = console.driver.execute_script(
            "return [document.querySelector('#instant').value, "
            "document.querySelector('#picture td span[title]').title]")
        return box, stamp

    def window_end() -> str:
        return str(console.find("#to").get_attribute("value"))

    site.cluster.spawn("simulate", "--seconds", 600, "--json")
    console.open(site.url, follow=5)
    console.find("#picture .value")
    console.find("#instant").click()
    for _ in range(3):
        end = window_end()
        eventually(lambda: window_end() != end)
        box, stamp = shown()
        assert np.datetime64(stamp[:-1]) <= np.datetime64(box)
    console.driver.execute_script("document.activeElement.blur()")
    eventually(lambda: shown()[0] != box and shown()[1] != stamp)


@pytest.mark.parametrize("length", [2000, 8000])
def test_a_step_goes_to_the_next_record_at_either_edge(
        site: Site, console: Console, length: int) -> None:
    times = [ms for ms in range(9500) if not 500 + length < ms < 507 + length]
    load(site.cluster, ramp("pmu", times), rate=1000)
    window = {"from": at(500), "to": at(500 + length)}
    for start, key, end in ((500, LEFT, 499), (500 + length, RIGHT, 507 + length)):
        console.open(site.url, dataset="event", plot="pmu", at=at(start), **window)
        eventually(lambda: console.texts("#picture .value") == [str(start)] and console.plots())
        console.find("body").send_keys(key)
        eventually(lambda: console.view()["at"] != [at(start)])
        assert console.view()["at"] == [at(end)]


def test_a_state_with_no_rate_lasts_however_evenly_it_changed(
        site: Site, console: Console) -> None:
    load(site.cluster, states("relay", {500 * n: n % 2 == 1 for n in range(6)}) +
         ramp("later", [10_000]))
    console.open(site.url, dataset="event", plot="relay")
    eventually(console.plots)
    console.point(0.8).perform()
    assert console.texts("#readout td") == ["trip", "1"]


@pytest.mark.parametrize("changes", [(30_010, 30_050), (0, 20, 60), (30_050, 30_120, 30_160)])
def test_a_brief_change_shows_in_a_summarised_lane(
        site: Site, console: Console, changes: tuple[int, ...]) -> None:
    values = {ms: sum(ms >= each for each in changes) % 2 == 1 for ms in range(0, 60_000, 10)}
    load(site.cluster, states("relay", values), rate=100)
    console.open(site.url, dataset="event")
    [[line]] = eventually(console.plots)["States"]["lines"]
    edges = sum(one != other for one, other in zip(line, line[1:]))
    assert "least, mean and greatest" in console.text("#plots .note")
    assert edges == (len(changes) if changes[0] > 0 else 1)


def test_a_past_window_tells_of_a_late_record_that_comes_into_it(
        site: Site, console: Console) -> None:
    with ff.connect(site.cluster.file).writer() as writer:
        first = writer.append("relay", {"trip": False}).stamp
    site.cluster.run("at", f"{first}Z", "--wait", "60s")
    console.open(site.url, plot="relay", **{"from": f"{first - 5000 * MS}Z", "to": f"{first}Z"})
    eventually(console.plots)
    site.cluster.run("write", expect=9, input=json.dumps(
        {"sensor": "relay", "time": f"{first - 2000 * MS}Z", "values": {"trip": True}}))
    eventually(lambda: "late records exist" in console.text("#plots .note"))
    console.click("#late")
    eventually(lambda: console.plots()["States"]["late"] != [[]])
    assert 0 < console.columns_of("late") <= 3  # One mark.


def test_an_answer_that_was_not_checked_for_late_records_says_so(
        site: Site, console: Console) -> None:
    load(site.cluster, ramp("a", range(0, 1000, 100)))
    console.open(site.url, dataset="event", plot="a")
    eventually(console.plots)
    assert "late records" not in console.text("#plots .note")
    console.driver.execute_script("""
        const fetchReally = window.fetch;
        window.fetch = async (...given) => {
          const answer = await fetchReally(...given);
          const changed = new Response(answer.body, answer);
          changed.headers.set("Freezeframe-Sensors-With-Late-Records", "unknown");
          return changed;
        };""")
    for part in ("plots", "picture"):
        eventually(lambda: "not checked for late records" in console.text(f"#{part} .note"))


def test_large_numbers_keep_their_digits(site: Site, console: Console) -> None:
    count, huge = 123_466_013, 2**53 + 1
    site.cluster.run("dataset", "create", "event", "--archive")
    site.cluster.run("write", "--dataset", "event", input="\n".join(json.dumps(
        {"sensor": "meter", "time": at(1000 * n), "types": {"count": "int64", "huge": "int64"},
         "values": {"count": count + n, "huge": huge * n}}) for n in range(2)))
    site.cluster.run("dataset", "finish", "event")
    console.open(site.url, dataset="event", list="events", where="huge > 1")
    labels = eventually(console.plots)["count"]["labels"]
    assert len(set(labels)) == len(labels) and str(count) in labels
    console.point(0.3).perform()
    assert console.texts("#readout td") == ["count", str(count)]
    eventually(lambda: console.texts("#events td:nth-child(6)") == [str(huge)])


def test_a_newly_ticked_sensor_is_drawn_and_downloads_hold_what_is_drawn(
        site: Site, console: Console) -> None:
    pmu = [{"sensor": "pmu", "time": ms, "values": {"hz": 60, "kv": 1}} for ms in range(1, 3001)]
    load(site.cluster, pmu + states("relay", {1: False, 2000: True}))
    console.open(site.url, dataset="event", plot="pmu")
    console.click("#channels [name=kv]")
    eventually(lambda: list(console.plots()) == ["hz"])
    console.click("#sensors [name=relay]")
    eventually(lambda: list(console.plots()) == ["hz", "States"])
    summary = rows_of(console, "summary")
    assert {row["channel"] for row in summary} == {"hz", "trip"}
    [[drawn]] = console.plots()["hz"]["lines"]
    assert len([row for row in summary if row["channel"] == "hz"]) == len(drawn)
    console.click("#no-channels")
    eventually(lambda: "choose channels" in console.text("#plots .note"))
    assert not console.driver.find_elements("css selector", "#plots [data-download][href]")


def test_following_for_days_still_shows_the_present(site: Site, console: Console) -> None:
    site.cluster.spawn("simulate", "--seconds", 600, "--json")
    site.cluster.run("dataset", "set", "live", "--retention", "5s", "--yes")
    console.open(site.url, follow=3_000_000)
    ends: set[str] = set()

    def has_moved_twice() -> bool:
        if console.texts("#picture .value"):
            ends.add(console.find("#instant").get_attribute("value"))
        return len(ends) > 2

    eventually(has_moved_twice)


def test_zooming_and_panning_stop_at_the_ends_of_time(site: Site, console: Console) -> None:
    load(site.cluster, ramp("pmu", [0, 1000]))
    console.open(site.url, dataset="event")
    eventually(console.plots)
    for button in ["zoom-out"] * 40 + ["earlier"] * 3:
        console.click(f"#{button}")
    assert [console.view()[end][0][:4] for end in ("from", "to")] == ["1824", "2116"]


def test_it_works_over_tls(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    site = TlsSite(make_cluster(groups=1, tls=True))
    write_some(site.cluster)
    with chromium_as("reader", site, tmp_path) as console:
        console.open(site.url, follow=600)
        eventually(lambda: console.texts("#picture .value") == ["49"] * 3 and console.plots())
