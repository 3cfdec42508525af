"""Lowering `max_skew` under a running writer makes no on-time record late (P10)."""

import time

from harness import Cluster
from usage import Script, now, record


def test_a_sensor_that_was_ahead_costs_the_others_no_record(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--max-skew", "20s", "--lateness", "1s")
    trio("sensors", "sound", "fast", "--add", "v")
    script = Script(trio)
    script.save("sound", time=now())
    lowering = trio.spawn("dataset", "set", "live", "--max-skew", "100ms")
    ahead = "saved"
    while ahead == "saved":
        script.send(record("sound", time=now()))
        script.send(record("fast", time=now(10)))
        assert script.answer()["status"] == "saved"
        ahead = script.answer()["status"]
        time.sleep(0.01)
    assert (ahead, lowering.wait()) == ("future", 0)
