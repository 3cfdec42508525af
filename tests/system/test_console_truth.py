"""The console draws what is good and current, and says why when it draws nothing."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from browser import Console, chromium
from harness import Cluster, eventually
from served import Site
from test_channel_quality import import_samples
from test_console_faults import WINDOW, assert_no_faults, load_bay, phasors
from usage import record, write


@pytest.fixture
def console() -> Iterator[Console]:
    with chromium() as opened:
        yield opened
        assert_no_faults(opened)


def test_a_good_channel_is_drawn_beside_an_invalid_one(trio: Cluster, console: Console,
                                                       tmp_path: Path) -> None:
    import_samples(trio, tmp_path, 800, lambda _: 7000, lambda _: 1)
    console.open(Site(trio).url, dataset="event", channel=["Ia", "Ib"], **WINDOW)
    [good], invalid = eventually(lambda: console.plots().get("A"))["lines"]
    assert (set(good), invalid) == ({7}, [])


def test_a_stale_phasor_is_not_drawn_and_its_tab_stays(trio: Cluster, console: Console) -> None:
    load_bay(trio)
    url = Site(trio).url
    console.open(url, dataset="bay", list="phasors", channel="Va", **WINDOW)
    eventually(lambda: phasors(console) and console.plots())
    console.point(0.5).click().perform()
    assert eventually(lambda: "at" in console.view()) and console.view()["list"] == ["phasors"]
    console.open(url, dataset="bay", list="phasors", channel="Va", at="2023-11-14T22:14Z", **WINDOW)
    assert eventually(lambda: phasors(console)) == {"Va": ["no data", "", ""]}
    console.click("[value=picture]")
    eventually(lambda: "not reporting" in console.text("#picture .note"))

    def step_on() -> str:
        console.click("#step-on")
        return console.text("#picture .note")

    eventually(lambda: "no later record" in step_on())


def test_a_firing_shows_its_sensor_whatever_was_plotted(trio: Cluster, console: Console) -> None:
    names = [f"meter-{n}" for n in range(24)]
    write(trio, *(record(name, 1) for name in names))
    trio("trigger", "add", "high", "--where", "v > 5", "--before", "2s", "--after", "1s")
    write(trio, record("relay", 9))
    console.open(Site(trio).url, list="firings", follow=600, plot=names, channel="")
    console.click("#firings td button")
    assert console.view()["plot"] == ["relay"] and "channel=" not in console.driver.current_url


def test_a_search_finds_a_name_with_an_equals_sign_and_downloads_all(trio: Cluster,
                                                                     console: Console) -> None:
    answers = write(trio, {"sensor": "relay", "values": {"amps": 1}},
                    *(record(f"bay={n}", n) for n in range(60)))
    console.open(Site(trio).url, follow=600, at=max(each["stamp"] for each in answers),
                 plot="relay", derive="twice = 2 * amps", search="bay=")
    eventually(lambda: "60 sensors" in console.text("#picture .note")
               and "twice" in console.texts("#picture th"))
    assert len(console.download("found").splitlines()) == 61
