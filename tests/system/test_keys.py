"""A key has one verdict, which is true of its record, whoever sends it and whenever."""

import collections
import time

import pytest
from clocks import HOUR, Clock
from gateways import MakeDevice, listing, number_of
from harness import Cluster, eventually
from nodes import paused
from pmu import RATE
from python_package import freezeframe as ff
from scripted_pmu import Counting, Scripted, data, magnitude, report_now
from site_gateway import Gateway, final_records, late_log
from usage import (EXPIRED, MS, SECOND, MakeCluster, Record, Script, digests, now, record, rows,
                   save, shifted, sleep_until, verdict, write)
from wire import checksum


def assert_each_frame_once(cluster: Cluster, since: str = "@1") -> None:
    shown = final_records(cluster, "--with-late", since=since)
    copies = collections.Counter((each["sensor"], each["time"]) for each in shown)
    assert len(copies) > RATE
    assert [frame for frame, count in copies.items() if count > 1] == []


def test_two_slots_that_hear_a_moved_device_keep_each_frame_once(
        make_cluster: MakeCluster, make_device: MakeDevice) -> None:
    cluster = make_cluster(groups=1, spares=3)
    cluster("dataset", "set", "live", "--lateness", "1s")
    heard = listing(*(make_device(station=f"PMU {number}") for number in range(4)))
    for name in "north", "south":
        Gateway(cluster, f'slot = "{name}"\n{heard}', name)
    time.sleep(4)
    assert "Moving" in cluster("rebalance", "--add-groups", 1).stdout
    time.sleep(7)
    assert_each_frame_once(cluster)


def test_a_pair_with_one_clock_behind_keeps_each_frame_once(
        trio: Cluster, counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    text = f'slot = "site"\nstandby = true\n{listing(counting)}'
    first, behind = Gateway(trio, text, "first"), Clock(trio.dir, -30)
    with paused(trio):
        second = Gateway(trio, text, "second", wait=False, env=behind.env)
        counting.wait_for_links(2)
        time.sleep(2)
    second.wait_until_ready()
    time.sleep(4)
    first.stop()
    second.stop()

    assert set(map(magnitude, final_records(trio))) & set(map(magnitude, late_log(trio))) == set()
    assert_each_frame_once(trio)


def test_a_pair_agrees_on_keys_although_stamps_were_uneven(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    shaky = range(0)

    def report(number: int, _: int) -> bytes:
        return data(number, (0, number), micros=8000 * (number in shaky and number % 25 == 0))

    with Scripted(report) as device:
        text = f'slot = "site"\nstandby = true\n{listing(device)}'
        first = Gateway(trio, text, "first")
        time.sleep(1)
        shaky = range(report_now(), report_now() + RATE)
        second = Gateway(trio, text, "second")
        time.sleep(3)
        with first.paused():  # The standby takes over, and is then stopped in its turn.
            time.sleep(0.3)
        time.sleep(3)
        second.stop()
        alone = range(report_now() + RATE, report_now() + 4 * RATE)
        time.sleep(5)
        first.stop()

    assert_each_frame_once(trio)
    assert [each["reason"] for each in late_log(trio) if number_of(each) in alone] == []
    assert set(alone) <= set(map(number_of, final_records(trio)))


def test_an_expired_key_is_not_saved_again(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "2s")
    breaker, control = (record(name, seq=1) for name in ("breaker", "control"))
    write(trio, breaker, control)
    save(trio, "breaker", 0)  # With a lower key.
    trio("simulate", "--seconds", 14, expect=None)  # Other traffic, so that the old files go.
    eventually(lambda: verdict(trio, control) == "unknown")
    assert verdict(trio, breaker) == "unknown"


@pytest.mark.parametrize("between", [None, {}, {"session": 2, "seq": 1}],
                         ids=["nothing", "no-seq", "another-session"])
def test_a_lower_seq_is_out_of_order_whatever_came_between(
        trio: Cluster, between: Record | None) -> None:
    save(trio, "relay", 5, seq=5)
    if between is not None:
        save(trio, "relay", 0, **between)
    assert verdict(trio, record("relay", 3, seq=3)) == "out_of_order"


def test_a_late_record_under_a_hold_is_logged(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "3s", "--lateness", "2s", "--yes")
    trio("hold", "add", now(-1), now(5), "--why", "the event")
    save(trio, "relay", seq=1, time=now())
    delayed = record("relay", seq=2, time=now())
    save(trio, "relay", seq=3, time=now())
    time.sleep(12)
    assert verdict(trio, delayed) == "late"


def test_a_backlog_is_logged_under_the_oldest_of_many_holds(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "1m")
    script = Script(trio)
    script.save("relay", seq=1, time=(first := now()))

    def at(seq: int) -> str:
        """Each ten are too far from the next for their holds' margins to meet."""
        return shifted(first, (seq // 10 * 300 + seq % 10) * MS)

    missing = range(13, 373, 10)
    sleep_until(at(380))
    for seq in range(2, 380):
        if seq not in missing:
            script.save("relay", seq=seq, time=at(seq))
    script.close()
    for seq in missing:
        trio("hold", "add", at(seq - 2), at(seq + 2), "--why", "an event")
    trio("dataset", "set", "live", "--retention", "1s", "--lateness", "100ms", "--yes")
    eventually(lambda: digests(trio, at(379)) == [EXPIRED] * 3)

    answers = write(trio, *(record("relay", seq=seq, time=at(seq)) for seq in missing))

    assert [each["status"] for each in answers] == ["late"] * len(missing)


def test_a_frame_from_the_far_future_is_logged_under_a_retention(
        trio: Cluster, counting: Counting) -> None:
    trio("dataset", "set", "live", "--retention", "3s", "--lateness", "2s", "--yes")
    gateway = Gateway(trio, listing(counting))
    time.sleep(12)
    wild = counting.send_one_ahead(HOUR)
    counting.hush()
    assert gateway.stop()["lost"] == 0
    logged = rows(trio, "late", "now", "now+2h", "--all")
    assert [each["reason"] for each in logged if magnitude(each) == wild] == ["future"]


def test_a_cause_of_another_dataset_is_not_taken_for_a_record_of_this_one(trio: Cluster) -> None:
    trio("dataset", "create", "other")
    save(trio, "bystander", seq=1)
    [cause] = write(trio, record("relay", seq=1, time=now(-100)), args=["--dataset", "other"])
    assert cause["status"] == "late"
    assert verdict(trio, record("breaker", causes=[cause["token"]])) == "cause_rejected"


def test_a_record_with_very_many_missing_causes_gets_a_verdict(trio: Cluster) -> None:
    save(trio, "relay")
    bodies = [f"k-1-0-0-1-{number:x}" for number in range(60_000)]
    tokens = [f"{body}-{checksum(body.encode()) & 0xFFFF:04x}" for body in bodies]
    assert verdict(trio, record("effect", causes=tokens), "--wait", "20s") in (
        "cause_rejected", "invalid")


def test_flush_waits_for_the_verdict_of_a_record_from_the_future(trio: Cluster) -> None:
    def rejects(writer: ff.Writer) -> bool:
        try:
            writer.flush()
        except ff.Rejected:
            return True
        return False

    writers = {f"relay-{number}": ff.connect(trio.file).writer() for number in range(8)}
    for sensor, writer in writers.items():
        writer.append(sensor, {"v": 0.0})
        writer.flush()
    for _ in range(6):
        time.sleep(1.3)  # They let go of their streams.
        for sensor, writer in writers.items():
            writer.append(sensor, {"v": 1.0}, time=time.time_ns() + 10 * SECOND)
            assert (rejects(writer), rejects(writer)) == (True, False)
