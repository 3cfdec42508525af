"""A frame is judged by when it came, through any number of restarts, and none is thrown away."""

import subprocess
import threading
import time
from collections import Counter

import pytest
from clocks import Clock
from gateways import listing
from harness import PROGRAM, Cluster, eventually
from nodes import paused
from pmu import RATE
from scripted_pmu import PERIOD_NS, Counting, Scripted, data, magnitude
from site_gateway import Gateway, final_records, late_log
from usage import picture, sleep_until


def send_for(device: Counting, reports: int, ahead: int = 0) -> None:
    device.ahead, count = ahead, len(device.sent)
    eventually(lambda: len(device.sent) >= count + reports)
    device.ahead = 0


def entries(cluster: Cluster) -> Counter[tuple[int, str]]:
    return Counter([*((magnitude(each), "saved") for each in final_records(cluster)),
                    *((magnitude(each), each["reason"]) for each in late_log(cluster))])


def start_in_an_outage(cluster: Cluster, device: Counting, text: str,
                       env: dict[str, str] | None = None) -> Gateway:
    device.wait_for_links(0)
    gateway = Gateway(cluster, text, wait=False, env=env)
    device.wait_for_links(1)
    return gateway


def boot_again(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """Gateways that start from now on have a monotonic clock of their own, an hour ahead."""
    command = ["unshare", "--time", "--monotonic", "3600", "--boottime", "3600"]
    if subprocess.run([*command, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a time namespace")
    start = subprocess.Popen
    monkeypatch.setattr(subprocess, "Popen", lambda words, **options: start(
        [*command, *words] if words[:2] == [str(PROGRAM), "gateway"] else words, **options))


@pytest.mark.parametrize("error_s, reboots", [(0, False), (-30, False), (0, True), (30, True)],
                         ids=["right", "slow", "after-a-reboot", "fast-after-a-reboot"])
def test_early_frames_stay_future_through_two_restarts_in_an_outage(
        trio: Cluster, counting: Counting, monkeypatch: pytest.MonkeyPatch, error_s: int,
        reboots: bool) -> None:
    """Most frames of the second run are early. The third starts once their times have passed."""
    trio("dataset", "set", "live", "--lateness", "250ms")
    text = 'slot = "site"\n' + listing(counting)
    first = Gateway(trio, text)
    send_for(counting, RATE // 2)
    with paused(trio):
        first.stop()
        counting.ahead = RATE
        second = start_in_an_outage(trio, counting, text)
        send_for(counting, RATE, ahead=RATE)
        counting.hush()
        second.stop()
        sleep_until(counting.time_of(counting.wild[-1]), 0.2)
        if reboots:
            boot_again(trio, monkeypatch)
        counting.silent = False
        third = start_in_an_outage(trio, counting, text, Clock(trio.dir, error_s).env)
        send_for(counting, RATE // 2)
    third.wait_until_ready()
    eventually(lambda: {(place, "future") for place in counting.wild} <= set(entries(trio)))
    third.stop()
    found = sorted(entries(trio).elements())
    assert [entry for entry in found if entry[0] in counting.wild or entry[1] == "future"] == [
        (place, "future") for place in counting.wild]


def test_a_future_frame_is_not_late_to_a_successor_with_a_slow_clock(trio: Cluster,
                                                                     counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "250ms")
    text = 'slot = "site"\n' + listing(counting)
    first = Gateway(trio, text)
    with paused(trio):
        send_for(counting, RATE)
        wild = counting.send_one_ahead(2)
        send_for(counting, RATE // 4)
        first.stop()
    trio("at", counting.time_of(wild), "--wait", "60s")
    sleep_until(counting.time_of(wild), 1)
    slow = Clock(trio.dir).env
    del slow["FAKETIME_TIMESTAMP_FILE"]
    Gateway(trio, text, env={**slow, "FAKETIME": "-0.09"})
    eventually(lambda: wild in map(magnitude, late_log(trio)))
    assert [reason for place, reason in entries(trio) if place == wild] == ["future"]


@pytest.mark.parametrize("names", [["site"], ["one", "other"]], ids=["alone", "in-a-pair"])
def test_frames_that_repeat_a_time_are_logged_once_and_replace_nothing(
        trio: Cluster, counting: Counting, names: list[str]) -> None:
    """Each link of the device gets the same frames, which have the times of ten earlier ones."""
    trio("dataset", "set", "live", "--lateness", "2s")
    text = f'slot = "site"\nstandby = {str(len(names) > 1).lower()}\n' + listing(counting)
    gateways = [Gateway(trio, text, name) for name in names]
    send_for(counting, RATE // 2)
    counting.send_again(10)
    send_for(counting, RATE // 2)
    counting.hush()
    eventually(lambda: len(late_log(trio)) >= 10)
    time.sleep(0.2)  # The other of a pair would have logged them by now too.
    totals = [gateway.stop() for gateway in gateways]

    logged = late_log(trio)
    assert sorted((magnitude(each), each["reason"]) for each in logged
                  if each["reason"] != "late") == [(place, "conflict") for place in counting.wild]
    assert not set(counting.wild) & set(map(magnitude, final_records(trio, "--with-late")))
    assert [each["lost"] for each in totals] == [0] * len(names)


@pytest.mark.parametrize("names", [["site"], ["one", "other"]], ids=["alone", "in-a-pair"])
def test_frames_that_differ_only_in_their_stat_are_all_kept(trio: Cluster,
                                                            names: list[str]) -> None:
    """Only the last link, which in a pair is the standby's, gets the two that repeat a time."""
    repeated: list[int] = []
    due = threading.Event()

    def report(number: int, link: int) -> bytes:
        stats = [0]
        if due.is_set() and not repeated and link == len(names) - 1:
            repeated.append(number)
            stats += [0x8000, 0x4000]
        return b"".join(data(number, (stat, 5)) for stat in stats)

    def conflicts() -> list[str]:
        return sorted(each["flags"][-1] for each in late_log(trio) if each["reason"] == "conflict")

    trio("dataset", "set", "live", "--lateness", "1s")
    with Scripted(report) as device:
        text = f'slot = "site"\nstandby = {str(len(names) > 1).lower()}\n' + listing(device)
        for name in names:
            Gateway(trio, text, name)
        due.set()
        eventually(lambda: conflicts() == ["device=0x4000", "device=0x8000"], 15)
    instant = f"@{repeated[0] * PERIOD_NS}"
    assert [each["flags"] for each in picture(trio, instant, "--with-late")] == [[]]


@pytest.mark.parametrize("clock", ["trusted", "tracked"])
@pytest.mark.parametrize("comes_first", [False, True], ids=["after-its-report", "before-it"])
def test_a_frame_just_off_the_grid_that_comes_again_is_kept_once(trio: Cluster, comes_first: bool,
                                                                 clock: str) -> None:
    """The report beside it, whose magnitude is 6, comes again too."""
    pairs: list[list[bytes]] = []
    due = threading.Event()

    def report(number: int, _: int) -> bytes:
        if due.is_set():
            pairs.append([data(number, (0, 6)), data(number, (0, 7), micros=3000)])
        if len(pairs) == 1:
            return b"".join(reversed(pairs[0]) if comes_first else pairs[0])
        return data(number, (0, 5)) + (pairs[0][len(pairs) % 2] if len(pairs) in (3, 6) else b"")

    trio("dataset", "set", "live", "--lateness", "1s")
    with Scripted(report) as device:
        gateway = Gateway(trio, f'[[devices]]\naddress = "{device.address}"\nclock = "{clock}"')
        due.set()
        eventually(lambda: len(pairs) > RATE // 2)
        gateway.stop()
    kept = sorted(entry for entry in entries(trio).elements() if entry[0] != 5)
    assert [place for place, _ in kept] == [6, 7]
    assert "conflict" not in dict(kept).values()
