"""Frames that await a configuration outlast their gateway, and are read by no other."""

import contextlib
import fcntl
import time
from collections.abc import Iterator

import pytest
from gateways import number_of, sensors
from harness import Cluster, eventually
from pmu import RATE
from scripted_pmu import PERIOD_NS, Pmu, config, data, magnitude, report_now, sending_unasked
from site_gateway import Gateway, final_records
from usage import nanos

VOLTS = 60_000


class Site:
    """Its device sends unasked."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.entry = ""
        self.configures = True
        self.sends = True
        self.scale = 2

    def frames(self, number: int) -> list[bytes]:
        described = [config(Pmu("North", 1, self.scale))] * (self.configures and number % 25 == 0)
        return [*described, data(number, (0, VOLTS // self.scale))] * self.sends

    def start(self, wait: bool = True) -> Gateway:
        return Gateway(self.cluster, f"devices = [{self.entry}]", wait=wait)

    def records(self) -> dict[int, int]:
        return {number_of(each): magnitude(each)
                for each in final_records(self.cluster, "--with-late")}

    def run_until_read(self) -> Gateway:
        self.configures = self.sends = True
        gateway, began = self.start(), report_now()
        eventually(lambda: max(self.records(), default=0) > began)
        return gateway

    def hold(self, killed: bool) -> range:
        """Runs a gateway that gets no configuration. Gives reports that it surely heard."""
        self.configures = False
        before = self.held_bytes()
        gateway = self.start(wait=False)
        eventually(lambda: self.held_bytes() > before)
        time.sleep(0.5)
        first = report_now()
        time.sleep(1.5)
        heard = range(first, report_now() - RATE // 10)
        time.sleep(1)
        if killed:
            gateway.kill()
        else:
            assert gateway.stop()["kept"] >= len(heard)
        time.sleep(1)
        return heard

    def held_bytes(self) -> int:
        total = 0
        for file in self.cluster.dir.rglob("*.held"):
            with contextlib.suppress(FileNotFoundError):
                total += file.stat().st_size
        return total


@pytest.fixture
def site(trio: Cluster) -> Iterator[Site]:
    trio("dataset", "set", "live", "--lateness", "1s")
    made = Site(trio)
    with sending_unasked(made.frames) as made.entry:
        gateway = made.start()
        eventually(lambda: "North" in sensors(trio))
        gateway.stop()
        yield made


@pytest.mark.parametrize("ends", [[True], [False], [True, False]],
                         ids=["killed", "stopped", "twice"])
def test_frames_that_await_a_configuration_are_kept(site: Site, ends: list[bool]) -> None:
    heard = {number for killed in ends for number in site.hold(killed)}
    gateway = site.run_until_read()
    eventually(lambda: site.held_bytes() == 0)
    totals = gateway.stop()

    assert heard - set(site.records()) == set()
    assert set(site.records().values()) == {VOLTS}
    assert totals["dropped_frames"] == 0
    assert bool(gateway.lost_spans()) == any(ends)


def test_they_are_read_by_a_run_that_had_started_already(site: Site) -> None:
    heard = set(site.hold(killed=False))
    with contextlib.ExitStack() as still_running:
        for file in site.cluster.dir.rglob("*.held"):
            fcntl.flock(still_running.enter_context(file.open()), fcntl.LOCK_EX)
        site.run_until_read()
    eventually(lambda: heard <= set(site.records()))
    eventually(lambda: site.held_bytes() == 0)
    assert set(site.records().values()) == {VOLTS}


def test_such_a_run_counts_them_if_it_has_another_configuration(site: Site) -> None:
    heard = site.hold(killed=False)
    site.scale = 4
    with contextlib.ExitStack() as still_running:
        for file in site.cluster.dir.rglob("*.held"):
            fcntl.flock(still_running.enter_context(file.open()), fcntl.LOCK_EX)
        gateway = site.run_until_read()
    eventually(lambda: site.held_bytes() == 0)
    assert gateway.stop()["dropped_frames"] >= len(heard)
    assert set(site.records().values()) == {VOLTS}


def test_kept_frames_are_counted_if_another_configuration_comes(site: Site) -> None:
    heard = site.hold(killed=True)
    site.scale = 4
    totals = site.run_until_read().stop()
    assert set(site.records().values()) == {VOLTS}
    assert totals["dropped_frames"] >= len(heard)


def test_the_loss_of_kept_frames_is_reported(site: Site) -> None:
    heard = site.hold(killed=False)
    for file in site.cluster.dir.rglob("*.held"):
        file.unlink()
    gateway = site.run_until_read()
    gateway.stop()
    assert any(heard[0] * PERIOD_NS in span for span in gateway.lost_spans())


@pytest.mark.parametrize("scale", [2, 4])
def test_a_device_that_sends_unasked_may_have_changed_in_a_short_silence(
        site: Site, scale: int) -> None:
    gateway = site.run_until_read()
    site.sends = site.configures = False
    time.sleep(1.5)
    site.scale, site.sends = scale, True
    first = report_now() + 5
    time.sleep(1.5)
    site.configures, last = True, report_now()
    eventually(lambda: max(site.records()) > last)
    gateway.stop()
    assert set(site.records().values()) == {VOLTS}
    assert set(range(first, last)) <= set(site.records())


def test_values_that_a_change_with_no_sign_has_made_wrong_are_in_doubt(site: Site) -> None:
    """A data frame does not say which configuration it was sent under."""
    gateway = site.run_until_read()
    site.configures = False
    time.sleep(0.5)
    site.scale = 4
    time.sleep(1)
    site.configures = True
    eventually(lambda: "may be wrong" in site.cluster("status", expect=None).stdout)
    told = report_now()
    eventually(lambda: max(site.records()) > told + 1)
    tag = eventually(lambda: sensors(site.cluster)["North"]["tags"].get("in_doubt"))
    gateway.stop()

    records = site.records()
    assert set(records.values()) == {VOLTS, VOLTS // 2}
    wrong = [number * PERIOD_NS for number, volts in records.items() if volts != VOLTS]
    [logged] = gateway.spans("values_in_doubt")
    first, last = map(nanos, tag.split("/"))
    assert [each for each in wrong if each not in logged or not first <= each <= last] == []

    def has_notice(at: int) -> bool:
        read = site.cluster("range", f"@{at - PERIOD_NS}", f"@{at}", "--with-late")
        return "1 sensor may have wrong values" in read.stderr

    assert has_notice(min(wrong)) and has_notice(max(wrong))
    assert not has_notice(min(records) * PERIOD_NS) and not has_notice(max(records) * PERIOD_NS)
