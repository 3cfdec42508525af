"""Reviewing a fault in the console, in a real browser."""

import json

import numpy as np
import test_console
from browser import Console
from harness import eventually
from served import Site
from test_console import at, load, ramp
from usage import SECOND, nanos, record, save, shifted, sleep_until, write

browser, console, site = test_console.browser, test_console.console, test_console.site


def drawn(console: Console) -> list[list[float]]:
    """The runs of values of the first trace."""
    return next((plot["lines"][0] for plot in console.plots().values()), [])


def test_a_firing_plots_the_sensor_that_fired_with_its_derived_channel(
        site: Site, console: Console) -> None:
    cluster = site.cluster
    write(cluster, record("relay", 1), {"sensor": "meter", "values": {"kw": 1}})
    cluster("trigger", "add", "high", "--where", "twice > 10", "--derive", "watts = 1000 * kw",
            "--derive", "twice = 2 * v", "--before", "2s", "--after", "1s")
    save(cluster, "relay", 9)
    eventually(lambda: site.get("firings"))
    cluster("sensors", "relay", "--rename", "old relay")
    save(cluster, "relay", 2)
    console.open(site.url, list="firings", follow=600, plot="meter")
    eventually(lambda: "old relay (then relay)" in console.texts("#firings td"))
    console.click("#firings td button")
    eventually(lambda: console.view()["plot"] == ["old relay"])
    eventually(lambda: list(console.plots()) == ["v", "twice"])
    assert max(map(max, console.plots()["twice"]["lines"][0])) == 18


def test_held_spans_are_drawn_once_the_time_around_them_has_expired(
        site: Site, console: Console) -> None:
    cluster = site.cluster

    def fault(value: int) -> str:
        stamp = save(cluster, "relay", value)
        save(cluster, "relay", 1)
        sleep_until(stamp, 1)
        return stamp

    def has_expired(stamp: str) -> bool:
        return cluster.run("at", stamp, expect=None).returncode == 4

    def assert_drawn(*faults: int) -> None:
        eventually(lambda: [max(run) for run in drawn(console) if max(run) > 5] == list(faults))
        note = console.text("#plots .note")
        assert "grey: " in note and "every record" not in note

    sleep_until(save(cluster, "relay", 1), 0.5)
    cluster("trigger", "add", "high", "--where", "v > 5", "--before", "200ms", "--after", "200ms")
    first = fault(70)
    cluster("dataset", "set", "live", "--retention", "2s", "--yes")
    eventually(lambda: has_expired(shifted(first, SECOND)))
    # The only span that is left ends long before the window does.
    console.open(site.url, follow=600, plot="relay")
    assert_drawn(70)

    second = fault(90)
    eventually(lambda: has_expired(shifted(second, SECOND)))
    cluster.spawn("simulate", "--seconds", 600, "--json")
    eventually(lambda: len(json.loads(site.get("extent")).get("spans", [])) == 3)
    console.open(site.url, list="firings", follow=600)
    console.click("#firings td button")
    eventually(lambda: any(90 in run for run in drawn(console)))
    for _ in range(2):
        console.click("#zoom-out")
    assert_drawn(90)
    console.click("#whole")
    assert_drawn(70, 90)
    assert nanos(console.view()["from"][0]) < nanos(first)
    console.click("[value=events]")
    console.type("#where", "v > 5\n")
    eventually(lambda: console.texts("#events td").count("v > 5 begins") == 2)


def test_times_of_day_may_cross_midnight(site: Site, console: Console) -> None:
    hour = 3_600_000
    load(site.cluster, ramp("a", range(0, 72 * hour, hour)))
    day = np.datetime64(at(30 * hour)[:10])

    def window_after(start: str, **typed: str) -> list[str]:
        shown = np.datetime64(f"{day}T{start}")
        console.open(site.url, dataset="event", **{"from": f"{shown}Z", "to": f"{shown + 1}Z"})
        console.settle()
        for count, (field, text) in enumerate(typed.items(), 1):
            console.type("#from" if field == "begin" else "#to",
                         text + "\n" * (count == len(typed)))
        return [console.view()[end][0][:19] for end in ("from", "to")]

    tonight = [f"{day}T23:59:50", f"{day + 1}T00:00:10"]
    assert window_after("12:00", begin="23:59:50", end="00:00:10") == tonight
    assert window_after("23:59:50", end="00:00:10") == tonight
    assert window_after("00:05", begin="23:59:50", end="00:00:10") == [
        f"{day - 1}T23:59:50", f"{day}T00:00:10"]
    assert window_after("12:00", end="11:00") == [f"{day}T10:59:00", f"{day}T11:00:00"]
    window_after("23:59:50", end="00:00:10")
    console.type("#instant", "23:59:55\n")
    assert console.view()["at"][0].startswith(f"{day}T23:59:55")


def test_swapping_sensors_keeps_the_choice_of_channels(site: Site, console: Console) -> None:
    load(site.cluster, [{"sensor": name, "time": ms, "values": {"amps": 1, "volts": 2}}
                        for name in "ab" for ms in (0, 10)] + ramp("c", [0, 10]))
    console.open(site.url, dataset="event", plot="a", channel="volts")
    eventually(lambda: list(console.plots()) == ["volts"])
    for old, new, titles in ("a", "b", ["volts"]), ("b", "c", ["n"]), ("c", "a", ["volts"]):
        console.click(f"#sensors [name={old}]")
        eventually(lambda: console.text("#channels .note") == "0 of 0 channels plotted")
        console.click(f"#sensors [name={new}]")
        assert list(eventually(console.plots)) == titles


def test_a_refused_download_is_explained_until_that_is_dismissed(
        site: Site, console: Console) -> None:
    load(site.cluster, ramp("a", [0, 10]))
    console.open(site.url, dataset="event")
    for name in "range", "comtrade":
        link = console.find(f"[data-download={name}][href]")
        console.driver.execute_script("arguments[0].href += '&x=1'; arguments[0].click()", link)
        eventually(lambda: f"event-{name}" in console.text("#refusal"))
        console.click("#zoom-out")
        console.settle()
        assert "was not downloaded: " in console.text("#refusal")
    console.click("#refusal button")
    assert console.text("#refusal") == ""


def test_a_link_to_an_unknown_dataset_still_offers_the_others(site: Site, console: Console) -> None:
    load(site.cluster, ramp("a", [0, 10]))
    console.open(site.url, dataset="gone")
    script = "return [...document.querySelectorAll('#dataset :enabled')].map((e) => e.value)"
    eventually(lambda: console.driver.execute_script(script) == ["event", "live"])


def test_a_notice_leaves_the_picture_on_a_narrow_screen(site: Site, console: Console) -> None:
    load(site.cluster, [each for n in range(3) for each in ramp(f"s{n}", [0, 10])])
    size = console.driver.get_window_size()
    console.driver.set_window_size(1024, 768)
    try:
        console.open(site.url, dataset="event")
        console.find("#picture .value")
        assert console.driver.execute_script("""
            for (const note of document.querySelectorAll("main .note")) note.append(arguments[0]);
            const { bottom } = document.querySelector("#picture .value").getBoundingClientRect();
            return bottom < Math.min(innerHeight, document.querySelector("#dock")
                .getBoundingClientRect().bottom)""", " · late records exist, and are not shown" * 3)
    finally:
        console.driver.set_window_size(size["width"], size["height"])
