"""A device is asked for its configuration as it runs, and a difference puts values in doubt."""

import time
from typing import Any

import pytest
from gateways import sensors, wait_for_frames
from harness import Cluster, eventually, private_host
from pmu import Device
from scripted_pmu import PERIOD_NS, Pmu, Scripted, config, data, magnitude, sending_unasked
from site_gateway import Gateway, final_records
from test_config3 import KILOVOLTS_132, Scaled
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


def let_go(gateway: Gateway, how: str) -> None:
    if how == "stop":
        gateway.stop()
    else:
        assert gateway.reload(f'devices = [{{ listen = "{private_host()}:4713" }}]') == "reloaded"


def unmarked_values(cluster: Cluster, channel: str = "VA.mag") -> set[int]:
    tag = sensors(cluster)["North"]["tags"].get("in_doubt", "")
    spans = [[0 if end == ".." else nanos(end) for end in each.split("/")]
             for each in tag.split(",") if each]
    return {round(each["values"][channel])
            for each in final_records(cluster, "--with-late", "--sensors", "North")
            if not any(first <= nanos(each["stamp"]) <= last for first, last in spans)}


@pytest.mark.parametrize("how", ["stop", "reload"])
@pytest.mark.parametrize("then", ["answers", "ignores requests", "is down"])
def test_a_change_just_before_a_device_is_let_go_is_marked(trio: Cluster, how: str,
                                                           then: str) -> None:
    with Silent() as device:
        gateway = Gateway(trio, entry(device, "1h"))
        device.pass_some()
        device.scale = 4
        device.pass_some()
        if then == "ignores requests":
            device.describe = bytes
        elif then == "is down":
            device.close()
            eventually(lambda: "device_lost" in gateway.log())
        let_go(gateway, how)
        doubted(trio)
    assert VOLTS // 2 in map(magnitude, final_records(trio, "--with-late"))
    assert unmarked_values(trio) <= {VOLTS}


@pytest.mark.parametrize("answers_again", [True, False])
def test_a_slow_answer_vouches_only_for_the_time_of_its_own_request(trio: Cluster,
                                                                    answers_again: bool) -> None:
    with Silent() as device:
        gateway = Gateway(trio, entry(device, "3s"))
        device.pass_some()
        answer = device.describe
        made: list[bytes] = []

        def one_request_behind() -> bytes:
            made.append(answer())
            return b"".join(made[:2 if answers_again else 1]) if len(made) == 2 else b""

        device.describe = one_request_behind
        eventually(lambda: made)
        device.scale = 4
        device.pass_some(30)
        gateway.stop()
        doubted(trio)
    assert VOLTS // 2 in map(magnitude, final_records(trio, "--with-late"))
    assert unmarked_values(trio) <= {VOLTS}


@pytest.mark.parametrize("how", ["stop", "reload"])
def test_a_device_that_answers_as_before_is_let_go_with_no_doubt(trio: Cluster, how: str) -> None:
    with Silent() as device:
        gateway = Gateway(trio, entry(device, "1h"))
        device.pass_some()
        asked = device.requests
        let_go(gateway, how)
        assert device.requests > asked
    if how == "reload":
        gateway.stop()
    assert "in_doubt" not in sensors(trio)["North"]["tags"]


def test_a_removed_device_that_sends_unasked_has_its_last_values_marked(trio: Cluster) -> None:
    scales = [2]

    def frames(number: int) -> list[bytes]:
        told = [config(Pmu(volts_per_bit=2))] if scales == [2] and number % 10 == 0 else []
        return [*told, data(number, (0, VOLTS // scales[-1]))]

    with sending_unasked(frames) as listed:
        gateway = Gateway(trio, f"devices = [{listed}]")
        eventually(lambda: sensors(trio) and final_records(trio, "--with-late"))
        scales.append(4)
        eventually(lambda: VOLTS // 2 in unmarked_values(trio))
        let_go(gateway, "reload")
        doubted(trio)
    assert unmarked_values(trio) <= {VOLTS}


def standby(device: Device) -> str:
    return f'slot = "pair"\nstandby = true\ndevices = ["{device.address}"]'


def test_a_new_standby_marks_what_its_partner_may_yet_misread(trio: Cluster) -> None:
    device = Scaled(scale=1, station="North")
    writer = Gateway(trio, standby(device), "first")
    wait_for_frames(device)
    device.scale = 2000
    Gateway(trio, standby(device), "second", wait=False)
    eventually(lambda: "in_doubt" in sensors(trio)["North"]["tags"])
    wait_for_frames(device)
    writer.kill()
    device.close()
    assert unmarked_values(trio, "V1.mag") <= {KILOVOLTS_132}


def misread_some(cluster: Cluster, device: Silent) -> None:
    device.scale = 4
    eventually(lambda: VOLTS // 2 in map(magnitude, final_records(cluster, "--with-late")))


def test_a_standby_that_sees_a_change_first_marks_what_its_partner_goes_on_to_misread(
        trio: Cluster) -> None:
    with Silent() as device:
        text = 'slot = "pair"\nstandby = true\n' + entry(device, "1h")
        writer, second = Gateway(trio, text, "first"), Gateway(trio, text, "second")
        misread_some(trio, device)
        report, until = device.report, time.monotonic() + 1
        device.report = lambda number, link: (
            report(number, link) if link == 0 or time.monotonic() > until else b"")
        eventually(lambda: "values_in_doubt" in second.log())
        device.pass_some(100)
        writer.kill()
        eventually(lambda: unmarked_values(trio) <= {VOLTS}, 20)


@pytest.mark.parametrize("leaves", ["retired", "renamed"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_sensor_that_is_left_before_the_change_is_seen_is_marked(trio: Cluster, leaves: str,
                                                                   is_killed: bool) -> None:
    with Silent() as device:
        text = 'slot = "site"\n' + entry(device, "1h")
        gateway = Gateway(trio, text)
        misread_some(trio, device)
        if leaves == "retired":
            trio("sensors", "North", "--retire")
            eventually(lambda: "sensor_retired" in gateway.log())
        else:
            text = text.replace(" }", ', name = "Other" }')
            assert gateway.reload(text) == "reloaded"
            eventually(lambda: "Other" in sensors(trio))
        device.pass_some(50)
        if is_killed:
            gateway.kill()
            Gateway(trio, text, "with-no-spool")
        else:
            device.hang_up = True
        eventually(lambda: "in_doubt" in sensors(trio)["North"]["tags"], 30)
    assert unmarked_values(trio) <= {VOLTS}
    assert "in_doubt" in trio("range", "@1", "now", "--with-late", "--sensors", "North").stderr


def test_a_configuration_that_no_frame_follows_marks_the_values_before_it(trio: Cluster) -> None:
    with Silent() as device:
        Gateway(trio, entry(device, "1h"))
        misread_some(trio, device)
        device.report = lambda *_: b""
        device.hang_up = True
        doubted(trio)
    assert unmarked_values(trio) <= {VOLTS}


def test_a_change_just_before_a_kill_is_marked_by_a_gateway_with_a_new_spool(trio: Cluster) -> None:
    with Silent() as device:
        gateway = Gateway(trio, 'slot = "site"\n' + entry(device, "1h"), "first")
        device.scale = 4
        eventually(lambda: VOLTS // 2 in map(magnitude, final_records(trio, "--with-late")))
        gateway.kill()
        Gateway(trio, 'slot = "site"\n' + entry(device, "1h"), "second").stop()
    assert unmarked_values(trio) <= {VOLTS}


def test_a_gateway_with_a_new_spool_doubts_nothing_of_a_device_that_is_as_it_was(
        trio: Cluster) -> None:
    with Silent() as device:
        gateway = Gateway(trio, 'slot = "site"\n' + entry(device, "1s"), "first")
        digest = eventually(lambda: sensors(trio))["North"]["tags"]["cfg_digest"]
        device.scale = 4
        doubted(trio)
        eventually(lambda: sensors(trio)["North"]["tags"]["cfg_digest"] != digest)
        gateway.stop()
        before = sensors(trio)["North"]["tags"]
        Gateway(trio, 'slot = "site"\n' + entry(device, "1s"), "second").kill()
        Gateway(trio, 'slot = "site"\n' + entry(device, "1s"), "third").stop()
    assert sensors(trio)["North"]["tags"] == before


def test_it_marks_the_last_values_of_a_sensor_that_the_device_has_left(trio: Cluster) -> None:
    with Silent() as device:
        gateway = Gateway(trio, 'slot = "site"\n' + entry(device, "1h"), "first")
        device.scale = 4
        eventually(lambda: VOLTS // 2 in map(magnitude, final_records(trio, "--with-late")))
        gateway.kill()
        device.describe = lambda: config(Pmu("South", volts_per_bit=4))
        Gateway(trio, 'slot = "site"\n' + entry(device, "1h"), "second", wait=False)
        doubted(trio)
    assert unmarked_values(trio) == set()
    assert "cfg_digest" not in sensors(trio)["North"]["tags"]
    assert "in_doubt" not in sensors(trio)["South"]["tags"]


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
