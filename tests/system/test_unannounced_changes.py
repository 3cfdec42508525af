"""A device is asked for its configuration as it runs, and a difference puts values in doubt."""

import time
from typing import Any

import pytest
from gateways import sensors
from harness import Cluster, eventually
from scripted_pmu import PERIOD_NS, Pmu, Scripted, config, data, magnitude
from site_gateway import Gateway, final_records
from usage import nanos

VOLTS = 240


class Silent(Scripted):
    """Gives no sign of a change of scale."""

    def __init__(self) -> None:
        self.scale = 2
        self.requests = 0
        self.hangs_up_if_asked = False
        super().__init__(lambda number, _: data(number, (0, VOLTS // self.scale)), self._answer)

    def _answer(self) -> bytes:
        self.requests += 1
        self.hang_up = self.hangs_up_if_asked and bool(self._subscribers)
        return config(Pmu(volts_per_bit=self.scale))

    def pass_some(self, count: int = 10) -> None:
        before = sum(map(len, self.sent_on))
        eventually(lambda: sum(map(len, self.sent_on)) > before + count)


def entry(device: Scripted, every: str) -> str:
    return f'devices = [{{ address = "{device.address}", cfg_every = "{every}" }}]'


def doubted(cluster: Cluster) -> range:
    tag = eventually(lambda: sensors(cluster)["North"]["tags"].get("in_doubt"))
    first, last = map(nanos, tag.split("/"))
    return range(first, last + 1)


def assert_only_doubted_values_are_wrong(cluster: Cluster, volts: int) -> range:
    span = doubted(cluster)

    def goes_past_it() -> Any:
        records = final_records(cluster, "--with-late")
        return records if nanos(records[-1]["stamp"]) > span.stop + 10 * PERIOD_NS else None

    records = eventually(goes_past_it)
    assert {magnitude(each) for each in records if nanos(each["stamp"]) not in span} == {volts}
    assert {magnitude(each) for each in records} != {volts}
    return span


def test_the_doubt_begins_at_the_last_answer_and_no_frame_is_lost(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    with Silent() as device:
        gateway = Gateway(trio, entry(device, "1s"))
        device.pass_some()
        sound, asked = time.time_ns(), device.requests
        eventually(lambda: device.requests > asked + 1)
        device.pass_some()
        device.scale = 4
        span = assert_only_doubted_values_are_wrong(trio, VOLTS)
        assert gateway.stop()["dropped_frames"] == 0
    assert span.start > sound and len(device.sent_on) == 1


@pytest.mark.parametrize("event", ["hang-up", "silence", "stop", "kill"])
def test_a_break_before_the_next_answer_does_not_hide_the_change(trio: Cluster, event: str) -> None:
    with Silent() as device:
        gateway = Gateway(trio, entry(device, "1h"))
        device.pass_some(25)
        device.scale = 4
        eventually(lambda: {magnitude(each) for each in final_records(trio, "--with-late")}
                   - {VOLTS})
        if event == "hang-up":
            device.hang_up = True
        elif event == "silence":
            with device.between_reports:
                report, until = device.report, time.monotonic() + 1
                device.report = lambda *at: report(*at) if time.monotonic() > until else b""
        else:
            gateway.stop() if event == "stop" else gateway.kill()
            Gateway(trio, entry(device, "1h"))
        assert_only_doubted_values_are_wrong(trio, VOLTS)


def test_a_device_that_hangs_up_when_asked_is_asked_ever_less_often(trio: Cluster) -> None:
    with Silent() as device:
        gateway = Gateway(trio, entry(device, "1s"))
        device.pass_some()
        device.hangs_up_if_asked = True
        eventually(lambda: "cfg_checks_slowed" in gateway.log())
    assert "in_doubt" not in sensors(trio)["North"]["tags"]


@pytest.mark.parametrize("keys", ['address = "127.0.0.1", cfg_every = "10ms"',
                                  'listen = "127.0.0.1", cfg_every = "10s"'])
def test_a_period_that_makes_no_sense_is_refused(trio: Cluster, keys: str) -> None:
    (trio.dir / "g.toml").write_text(f"devices = [{{ {keys} }}]")
    assert "g.toml:1" in trio("gateway", trio.dir / "g.toml", expect=1).stderr
