"""A frame that comes too early is in no picture, even if its gateway was not reading."""

import time
from typing import Any

from gateways import listing, wait_for_frames
from harness import Cluster, eventually
from pmu import RATE
from scripted_pmu import Counting, magnitude
from site_gateway import Gateway, final_records, late_log
from usage import now


def shown(cluster: Cluster) -> set[int]:
    return set(map(magnitude, final_records(cluster, "--with-late")))


def rejected_as(cluster: Cluster, reason: str) -> set[Any]:
    return {magnitude(each) for each in late_log(cluster) if each["reason"] == reason}


def test_a_frame_that_came_early_by_tcp_is_future(trio: Cluster, counting: Counting) -> None:
    gateway = Gateway(trio, listing(counting))
    with gateway.paused():
        false = counting.send_one_ahead(0.2)
        time.sleep(0.35)
    trio("at", now(1), "--wait", "60s")
    saved = list(map(magnitude, final_records(trio, "--with-late")))
    assert false not in saved


def test_so_are_those_of_a_clock_that_leaps_and_returns(trio: Cluster, counting: Counting) -> None:
    gateway = Gateway(trio, listing(counting))
    first = len(counting.sent)
    with gateway.paused():
        for counting.ahead in 0, RATE, 0:
            wait_for_frames(counting, RATE * 5 // 4 if counting.wild or counting.ahead else 5)
    sound = set(range(first, len(counting.sent))) - set(counting.wild)
    eventually(lambda: sound <= shown(trio) | rejected_as(trio, "conflict"))
    assert not shown(trio) & set(counting.wild) and sound <= shown(trio)
    eventually(lambda: rejected_as(trio, "future") == set(counting.wild))
