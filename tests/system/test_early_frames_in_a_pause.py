"""A frame that comes too early is in no picture, even if its gateway was not reading."""

import time

from gateways import listing
from harness import Cluster
from known_bugs import known_bug
from scripted_pmu import Counting, magnitude
from site_gateway import Gateway, final_records
from usage import now


@known_bug("an early frame by TCP is saved at its false time after a pause", fails_at="not in")
def test_a_frame_that_came_early_by_tcp_is_future(trio: Cluster, counting: Counting) -> None:
    gateway = Gateway(trio, listing(counting))
    with gateway.paused():
        false = counting.send_one_ahead(0.2)
        time.sleep(0.35)
    trio("at", now(1), "--wait", "60s")
    saved = list(map(magnitude, final_records(trio, "--with-late")))
    assert false not in saved
