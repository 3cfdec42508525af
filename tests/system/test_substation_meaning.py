"""Whose a substation's samples are, when each was taken, and when a state held."""

import itertools
import re
import struct
import time
from pathlib import Path
from typing import Any

import pytest
from gateways import sensors
from harness import Cluster, eventually
from site_gateway import Gateway, late_log
from substation import Publisher, breaker, field, goose, sample, sampled, scl, write_capture
from test_substation import SAMPLES, STATES, STEP, bus, reload, send_for
from test_substation_captures import START, load, stream, time_of, times
from usage import MS, SECOND, archived, nanos, picture, rows

__all__ = ["bus"]


def repeated(frame: bytes) -> bytes:
    """That GOOSE frame, with an sqNum of 5."""
    return frame.replace(bytes.fromhex("86010087"), bytes.fromhex("86010587"))


def stating(number: int, taken: int) -> bytes:
    """The frame of that sample, with a refrTm."""
    stamp = struct.pack(">II", taken // SECOND, (taken % SECOND << 24) // SECOND << 8 | 10)
    return sampled(field(0x30, sample(number % 4000)[2:] + field(0x84, stamp)))


def station(cluster: Cluster, *units: tuple[int, float]) -> Path:
    """Each unit has the stream "MU", with a destination and a voltage's scale of its own."""
    [ied] = re.findall("<IED.*</IED>", scl(), re.DOTALL)
    points = "".join(
        f'<ConnectedAP iedName="U{n}"><SMV ldInst="CTRL" cbName="S"><Address><P type="APPID">4000'
        f'</P><P type="MAC-Address">01-0C-CD-04-00-0{to}</P></Address></SMV></ConnectedAP>'
        for n, (to, _) in enumerate(units))
    ieds = "".join(ied.replace('"P1"', f'"U{n}"').replace("0.5", str(scale))
                   for n, (_, scale) in enumerate(units))
    (cluster.dir / "a.scd").write_text(scl().replace(
        ied, f"<Communication><SubNetwork>{points}</SubNetwork></Communication>{ieds}"))
    return cluster.dir / "a.scd"


@pytest.mark.parametrize("senders", [(1, 2), (1, 1)])
def test_each_unit_gets_the_scales_of_its_own_address(trio: Cluster, senders: Any) -> None:
    packets = [each for to, sender in enumerate(senders, 1)
               for each in stream(range(9), link={"to": to, "sender": sender}, values=[to, 10])]
    records, _ = load(trio, packets, "--scl", station(trio, (1, 2), (2, 3)))
    assert {(each["sensor"], each["values"]["TVTR1.Sv"]) for each in records} == {("MU", 19),
                                                                                  ("MU~2", 29)}


@pytest.mark.parametrize("units", [[(2, 2)], [(1, 2), (1, 3)]])
def test_scales_that_may_be_another_units_are_not_applied(trio: Cluster, units: Any) -> None:
    records, notes = load(trio, stream(range(3995, 4005), link={"to": 1}, values=[1, 10]),
                          "--scl", station(trio, *units))
    assert records[0]["values"].get("value2") == 10 and "the SCL does not fit it" in notes


def test_namesakes_keep_their_sensors_from_file_to_file(trio: Cluster) -> None:
    files = []
    for n, order in enumerate([(1, 2), (1, 2), (2, 1), (2,)]):
        numbers = range(3990 + 4000 * n, 4010 + 4000 * n)
        files.append(write_capture(trio.dir / f"{n}.pcap", [
            each for sender in order for each in
            stream(numbers, link={"sender": sender}, values=[1000 * sender * (n > 0)] * 8)]))
    trio("import", *files[:3], "--dataset", "a", "--keep-open")
    trio("import", files[3], "--dataset", "a")
    assert {(each["sensor"], each["values"]["Ia"]) for each in archived(trio, "a")} == {
        ("MU", 0), ("MU", 1), ("MU~2", 0), ("MU~2", 2)}


@pytest.mark.parametrize("numbers", [range(100, 6000), range(100, 3000), range(4100, 4700)])
def test_a_false_rate_times_no_sample_of_a_capture(trio: Cluster, numbers: range) -> None:
    packets = [(time_of(n, 4800) + MS, sampled(sample(n % 4800, values=[n, 1]))) for n in numbers]
    records, _ = load(trio, packets, "--scl", station(trio, (0, 1)))
    assert times(records) == [time_of(n, 4800) for n in numbers]
    assert {each["sensor"] for each in records} == {"MU"}


@pytest.mark.parametrize("seconds", [2, 4, 9])
@pytest.mark.parametrize("counts", [range(600, 2400, 10), range(2400, 3900, 10)])
def test_a_false_rate_is_belied_though_each_wrap_is_lost(trio: Cluster, seconds: int,
                                                         counts: range) -> None:
    numbers = [4800 * second + n for second in range(seconds) for n in counts]
    packets = [(time_of(n, 4800) + MS, sampled(sample(n % 4800, values=[n, 1]))) for n in numbers]
    records, _ = load(trio, packets, "--scl", station(trio, (0, 1)))
    assert times(records) == [time_of(n, 4800) for n in numbers]


def test_a_unit_that_restarts_at_another_rate_is_timed_by_that(trio: Cluster) -> None:
    later = range(5 * 4800 + 100, 6 * 4800 + 10)
    records, _ = load(trio, stream(range(3990, 4010))
                      + [(time_of(n, 4800) + MS, sampled(sample(n % 4800))) for n in later])
    assert times(records) == [*map(time_of, range(3990, 4010)), *(time_of(n, 4800) for n in later)]


def test_live_samples_that_a_false_rate_timed_are_in_doubt(isolated: Cluster,
                                                           bus: Publisher) -> None:
    bus.report = lambda count: [sampled(sample(count, values=[count] * 8))]
    gateway = Gateway(isolated, SAMPLES + "rate = 4800")
    eventually(lambda: any(each["rate"] == 4000 for each in sensors(isolated).values()))
    send_for(bus, 0.1)
    records = rows(isolated, "range", "@1", "now", "--with-late", "--channels", "Ia", "--counts")
    mistimed = {each["sensor"] for each in records
                if nanos(each["time"]) % SECOND != each["values"]["Ia"] * STEP}
    eventually(lambda: all("in_doubt" in sensors(isolated)[name]["tags"] for name in mistimed))
    gateway.stop()


@pytest.mark.parametrize("error", [SECOND, -700 * MS, 3600 * SECOND])
def test_a_sample_gets_the_second_that_it_states(trio: Cluster, error: int) -> None:
    numbers = range(3990, 4010)
    records, notes = load(trio, [(time_of(n) + error, stating(n, time_of(n))) for n in numbers])
    assert times(records) == list(map(time_of, numbers)) and "refrTm" in notes


def test_a_clock_that_is_said_to_be_right_overrules_the_stated_second(trio: Cluster) -> None:
    numbers = range(3990, 4010)
    records, _ = load(trio, [(time_of(n), stating(n, time_of(n) + SECOND)) for n in numbers],
                      "--clock-error=0s")
    assert times(records) == list(map(time_of, numbers))


def test_a_time_that_is_never_renewed_states_no_second(trio: Cluster) -> None:
    records, _ = load(trio, [(time_of(n), stating(n, START - SECOND)) for n in range(3990, 4010)])
    assert times(records) == list(map(time_of, range(3990, 4010)))


def states(records: list[Any]) -> list[int]:
    return [state for state, _ in itertools.groupby(each["values"]["stNum"] for each in records)]


@pytest.mark.parametrize("error", [37_000, -37_000, -3000, None])
@pytest.mark.parametrize("cut", [100, 55])
def test_each_state_is_stored_once_and_when_it_came(trio: Cluster, error: int | None,
                                                    cut: int) -> None:
    """The relay's clock is off by `error` ms, or it never renews its time."""
    packets = []
    for n in range(100):
        state, since = (1, -99_000) if n < 50 else (2, 5000) if n < 60 else (3, 6000)
        changed = START + (-99_000 if error is None else since + error) * MS
        packets.append((START + n * 100 * MS, repeated(goose(changed, state, breaker(state == 2)))))
    trio("import", *(write_capture(trio.dir / f"{n}.pcap", part)
                     for n, part in enumerate([packets[:cut], packets[cut:]]) if part),
         "--dataset", "a")
    assert states(archived(trio, "a")) == [1, 2, 3]
    assert [nanos(each["stamp"]) for each in rows(trio, "events", "@1", "now", "--dataset", "a")
            ] == [START + 5 * SECOND, START + 6 * SECOND]


def test_a_change_whose_first_frames_were_lost_keeps_its_time(trio: Cluster) -> None:
    records, _ = load(trio, [
        (START, goose(START, 1, breaker(False))),
        (START + 2 * SECOND, repeated(goose(START + SECOND, 2, breaker(True))))])
    assert times(records) == [START, START + SECOND, START + 2 * SECOND]


@pytest.mark.parametrize("error", [80 * MS, -300 * MS])
def test_a_short_pulse_of_a_wrong_clock_is_one_pulse(isolated: Cluster, bus: Publisher,
                                                     error: int) -> None:
    Gateway(isolated, STATES)
    bus.send(goose(time.time_ns() + error, 1, breaker(False)))
    eventually(lambda: picture(isolated, "now"))
    for state in 2, 3:
        bus.send(goose(time.time_ns() + error, state, breaker(state == 2)))
        time.sleep(0.02)
    eventually(lambda: picture(isolated, "now")[0]["values"]["stNum"] == 3)
    assert states(rows(isolated, "range", "@1", "now", "--with-late")) == [1, 2, 3]


def test_a_relay_that_dies_while_its_gateway_is_off_is_not_good(isolated: Cluster,
                                                                bus: Publisher) -> None:
    gateway = Gateway(isolated, STATES)
    for sender, lifetime in (1, 3_600_000), (2, 4000):
        frame = goose(time.time_ns(), 1, breaker(True), lifetime, sender=sender)
        bus.report = lambda count: [frame] * (count % 400 == 0)
        eventually(lambda: len(picture(isolated, "now")) == sender)
    gateway.stop()
    bus.report = None
    Gateway(isolated, STATES)

    def are_bad() -> list[bool]:
        records = picture(isolated, "now")
        assert all(each["values"]["value1"] for each in records)
        return ["bad_data" in each["flags"] for each in records]

    eventually(lambda: are_bad() == [False, True])
    eventually(lambda: "Trip: it has fallen silent" in isolated("status", expect=None).stdout)
    bus.report = lambda count: [frame] * (count % 400 == 0)
    eventually(lambda: are_bad() == [False, False])


def test_a_leap_second_is_not_shuffled_into_the_second_before(trio: Cluster) -> None:
    midnight = 1_483_228_800 * SECOND
    fault = midnight + 300 * MS

    def shown(true: int) -> int:
        return true - SECOND * (true >= midnight)

    packets = []
    for n in range(-6000, 6000):
        true = midnight + n * STEP
        frames = [sampled(sample(n % 4000, values=[n * 1000] * 8))]
        if n % 400 == 0:
            frames.append(goose(shown(fault) if true >= fault else midnight - 1500 * MS,
                                1 + (true >= fault), breaker(true >= fault)))
        packets += [(shown(true + MS), each) for each in frames]
    trio("import", write_capture(trio.dir / "a.pcap", packets), "--dataset", "a")
    records = archived(trio, "a")
    samples = [each for each in records if each["sensor"] == "MU"]
    assert [each["values"]["Ia"] for each in samples] == list(range(-6000, 6000))
    assert ["leap_second" in each["flags"] for each in samples] == [0 <= n < 4000
                                                                    for n in range(-6000, 6000)]
    assert [nanos(each["stamp"]) for each in records if each["values"].get("value1")] == [midnight]


def test_changes_at_even_steps_give_a_relay_no_rate(trio: Cluster) -> None:
    load(trio, [(START + n * SECOND, goose(START + n * SECOND, n, breaker(n % 2 == 0)))
                for n in (1, 2, 3, 4, 30)])
    assert rows(trio, "gaps", "@1", "now", "--dataset", "bus0") == []


def test_a_restart_logs_only_the_changes_that_no_run_heard(isolated: Cluster,
                                                           bus: Publisher) -> None:
    def history() -> list[int]:
        return states(rows(isolated, "range", "@1", "now", "--with-late", "--sensors", "*Trip"))

    gateway = Gateway(isolated, STATES)
    for state in 1, 2:
        frame = goose(time.time_ns() - 600 * SECOND, state, breaker(state == 2))
        bus.send(frame)
        eventually(lambda: history()[-1:] == [state])
    gateway.stop()
    Gateway(isolated, STATES)
    bus.send(frame)
    bus.send(goose(time.time_ns() - 600 * SECOND, 9, breaker(True), sender=2))
    eventually(lambda: 9 in states(late_log(isolated)))
    assert history() == [1, 2]


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_short_run_keeps_the_time_of_a_past_change(isolated: Cluster, bus: Publisher,
                                                     end: str) -> None:
    def is_logged() -> bool:
        return changed in times(late_log(isolated))

    gateway = Gateway(isolated, STATES)
    changed = (time.time_ns() // SECOND - 600) * SECOND
    bus.send(goose(changed, 2, breaker(True)))
    eventually(lambda: "sensor_admitted" in gateway.log())
    getattr(gateway, end)()
    Gateway(isolated, STATES)
    eventually(is_logged)


def test_a_relay_that_a_reload_leaves_out_raises_no_alarm(isolated: Cluster,
                                                          bus: Publisher) -> None:
    frame = goose(time.time_ns(), 1, breaker(True), 2000)
    bus.report = lambda count: [frame] * (count % 400 == 0)
    gateway = Gateway(isolated, STATES)
    eventually(lambda: picture(isolated, "now"))
    reload(gateway, STATES + 'streams = ["other"]')
    eventually(lambda: "bad_data" in picture(isolated, "now")[0]["flags"])
    eventually(lambda: "fallen silent" not in isolated("status", expect=None).stdout)
    assert "fallen silent" not in gateway.log().partition("reloaded")[2]
