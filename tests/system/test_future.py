"""A frame from the future is rejected as such, however it comes, and harms no sound frame."""

import contextlib
import time
from pathlib import Path

import pytest
from clocks import DAY, Clock
from gateways import listing
from harness import Cluster, eventually
from nodes import dead, paused
from pmu import RATE
from scripted_pmu import Counting, Scripted, data, magnitude, report_now
from site_gateway import Gateway, final_records, late_log
from usage import SECOND, nanos, picture, sleep_until


def reasons_for(cluster: Cluster, place: int) -> list[str]:
    return [each["reason"] for each in late_log(cluster) if magnitude(each) == place]


@pytest.mark.parametrize("ahead_s, stopped, killed_again", [
    (3, False, False), (1.5, False, False), (3, True, False), (3, False, True),
], ids=["on-its-route", "under-two-seconds-ahead", "after-a-clean-stop", "in-a-waiting-file"])
def test_a_frame_from_the_future_that_waited_is_rejected(
        trio: Cluster, counting: Counting, ahead_s: float, stopped: bool,
        killed_again: bool) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    text = 'slot = "site"\n' + listing(counting)

    def next_run() -> Gateway:
        counting.wait_for_links(0)
        gateway = Gateway(trio, text, wait=False)
        counting.wait_for_links(1)
        return gateway

    gateway = Gateway(trio, text)
    time.sleep(1)
    with paused(trio):
        (gateway.stop if stopped else gateway.kill)()
        gateway = next_run()
        time.sleep(0.5)
        wild = counting.send_one_ahead(ahead_s)
        if killed_again:
            time.sleep(0.5)
            gateway.kill()
            gateway = next_run()
        sleep_until(counting.time_of(wild), 0.5)
    gateway.wait_until_ready()
    time.sleep(2)
    gateway.stop()

    stored = final_records(trio)
    assert wild not in map(magnitude, stored)
    assert reasons_for(trio, wild) == ["future"]
    for each in stored:
        assert nanos(each["stamp"]) == nanos(counting.time_of(magnitude(each)))


@pytest.mark.parametrize("error_s", [-30, 30], ids=["behind", "ahead"])
def test_waiting_frames_are_judged_by_a_clock_that_was_set_right_between_two_runs(
        trio: Cluster, counting: Counting, error_s: int) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    text = 'slot = "site"\n' + listing(counting)
    gateway = Gateway(trio, text)
    with paused(trio):
        gateway.kill()
        counting.wait_for_links(0)
        gateway = Gateway(trio, text, wait=False, env=Clock(trio.dir, error_s).env)
        counting.wait_for_links(1)
        time.sleep(0.5)
        wild = counting.send_one_ahead(3)
        time.sleep(0.5)
        gateway.stop()
        counting.wait_for_links(0)
        gateway = Gateway(trio, text, wait=False)
        sleep_until(counting.time_of(wild), 0.5)
    gateway.wait_until_ready()
    eventually(lambda: reasons_for(trio, wild))
    gateway.stop()

    assert [magnitude(each) for each in late_log(trio) if each["reason"] == "future"] == [wild]


@pytest.mark.parametrize("error_s", [-DAY, DAY], ids=["behind", "ahead"])
def test_waiting_frames_are_judged_by_a_clock_that_was_set_right_before_the_nodes_were_reached(
        trio: Cluster, counting: Counting, error_s: int) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    text, clock = 'slot = "site"\n' + listing(counting), Clock(trio.dir, error_s)
    gateway = Gateway(trio, text)
    with paused(trio):
        gateway.kill()
        counting.wait_for_links(0)
        gateway = Gateway(trio, text, wait=False, env=clock.env)
        counting.wait_for_links(1)
        time.sleep(0.5)
        wild = counting.send_one_ahead(3)
        clock.set(0)
        sleep_until(counting.time_of(wild), 0.5)
    gateway.wait_until_ready()
    eventually(lambda: reasons_for(trio, wild))
    gateway.stop()

    assert [magnitude(each) for each in late_log(trio) if each["reason"] == "future"] == [wild]


def test_a_spooled_frame_from_the_future_is_not_in_the_late_view(
        trio: Cluster, counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "200ms")
    gateway = Gateway(trio, listing(counting))
    with dead(trio):
        time.sleep(0.3)
        wild = counting.send_one_ahead(3)
        time.sleep(0.3)
        gateway.stop()
    sleep_until(counting.time_of(wild), 3)
    gateway = Gateway(trio, listing(counting))
    eventually(lambda: reasons_for(trio, wild))
    gateway.stop()

    assert reasons_for(trio, wild) == ["future"]
    assert magnitude(picture(trio, counting.time_of(wild), "--with-late")[0]) != wild


@pytest.mark.parametrize("ahead", [RATE // 2, RATE], ids=["half-a-second", "a-second"])
def test_sound_frames_after_a_glitch_of_the_clock_are_kept(
        trio: Cluster, counting: Counting, ahead: int) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    gateway = Gateway(trio, listing(counting))
    time.sleep(1)
    counting.ahead = ahead
    eventually(lambda: len(counting.wild) >= RATE // 2)
    counting.ahead = 0
    time.sleep(2)
    counting.hush()
    gateway.stop()

    kept = set(map(magnitude, final_records(trio) + late_log(trio)))
    assert set(range(len(counting.sent))) - set(counting.wild) - kept == set()


@pytest.mark.parametrize("ahead, frames", [(10, 4), (20, 50), (4, 50)])
def test_a_pair_keeps_each_frame_once_through_a_glitch_of_a_tracked_clock(
        trio: Cluster, counting: Counting, ahead: int, frames: int) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    text = ('slot = "site"\nstandby = true\n'
            f'devices = [{{address = "{counting.address}", clock = "tracked"}}]')
    pair = [Gateway(trio, text, name) for name in ("one", "two")]
    counting.wait_for_links(2)
    time.sleep(3)
    counting.ahead = ahead
    eventually(lambda: len(counting.wild) >= frames)
    counting.ahead = 0
    time.sleep(2)
    counting.hush()
    sound = set(range(counting.wild[-1] + 1, len(counting.sent)))

    def kept() -> list[int]:
        return list(map(magnitude, final_records(trio) + late_log(trio)))

    eventually(lambda: sound <= set(kept()))
    assert len(found := kept()) == len(set(found))
    for gateway in pair:
        gateway.stop()


def test_frames_with_uneven_stamps_are_kept(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    uneven = range(0)

    def report(number: int, _: int) -> bytes:
        return data(number, (0, number), micros=(number in uneven) * (9000 + number % 2 * 2000))

    with Scripted(report) as device:
        gateway = Gateway(trio, listing(device))
        uneven = range(report_now() + RATE, report_now() + 3 * RATE)
        eventually(lambda: device.sent_on[0][-1] > uneven.stop + 2 * RATE)
        gateway.stop()

    kept = set(map(magnitude, final_records(trio) + late_log(trio)))
    sent = {number % 0x10000 for number in device.sent_on[0] if number < uneven.stop + RATE}
    assert sent - kept == set()


def test_frames_in_flight_at_a_leap_second_are_saved(tmp_path: Path) -> None:
    midnight = nanos("2027-07-01T00:00:00.000000000Z") // SECOND
    pending, occurred = 0x10, 0x20
    error = midnight - 12 - int(time.time())
    clock = Clock(tmp_path, error)

    def report(number: int, _: int) -> bytes:
        number += error * RATE - 3  # It takes 80 ms to arrive.
        after = number // RATE > midnight
        return data(number - RATE * after, (0, number), quality=occurred if after else pending)

    with contextlib.closing(Cluster(tmp_path / "cluster", groups=1)) as cluster:
        cluster.env |= clock.env | {"FAKETIME_NO_CACHE": "1"}
        cluster.up()
        cluster("dataset", "set", "live", "--lateness", "2s")
        with Scripted(report) as device:
            gateway = Gateway(cluster, listing(device))
            sleep_until(f"@{(midnight - error) * SECOND}")
            clock.set(error - 1)  # As the kernel does.
            time.sleep(4)
            gateway.stop()

        assert sum("leap_second" in each["flags"] for each in final_records(cluster)) == RATE
        assert [each["time"] for each in late_log(cluster) if each["reason"] == "future"] == []
