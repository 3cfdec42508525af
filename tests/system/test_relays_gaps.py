"""A relay has a gap for as long as no gateway listens, however the last one ended."""

import time

import pytest
from harness import Cluster, eventually
from known_bugs import known_bug
from site_gateway import Gateway
from substation import Publisher, breaker, goose, write_capture
from test_substation import STATES, bus
from usage import SECOND, archived, nanos, picture, rows

__all__ = ["bus"]


@pytest.mark.parametrize("end, standby", [
    ("clean stop", False), ("clean stop", True), ("power cut", False),
    pytest.param("power cut", True, marks=known_bug(
        "one of a pair does not tell its group when it started", fails_at="assert any("))])
def test_a_relay_has_a_gap_while_its_gateway_is_away(isolated: Cluster, bus: Publisher, end: str,
                                                     standby: bool) -> None:
    frame = goose(time.time_ns(), 1, breaker(True), 2000)
    bus.report = lambda count: [frame] * (count % 400 == 0)
    settings = 'slot = "site"\nstandby = true\n' * standby + STATES
    gateway = Gateway(isolated, settings)
    eventually(lambda: picture(isolated, "now"))
    if end == "clean stop":
        gateway.stop()
    else:
        for node in range(3):
            isolated.kill(node)
        gateway.kill()
    time.sleep(0.5)
    away = time.time_ns()
    time.sleep(3)
    isolated.up()
    Gateway(isolated, settings)
    back = time.time_ns()
    eventually(lambda: not rows(isolated, "gaps", "now-1ms", "now"))
    assert any(nanos(gap["from"]) < away < nanos(gap["to"])
               for gap in rows(isolated, "gaps", "@1", f"@{back}"))


@pytest.mark.parametrize("cut", [29, pytest.param(10, marks=known_bug(
    "a relay that falls silent between two captures stays good", fails_at='"bad_data"'))])
def test_a_relay_that_falls_silent_in_a_capture_of_two_parts_is_bad(trio: Cluster,
                                                                    cut: int) -> None:
    start = 1_700_000_000 * SECOND
    files = [write_capture(trio.dir / f"{part.start}.pcap", [
        (start + n * SECOND, goose(start, 1, breaker(sender == 1), 2000, sender=sender))
        for n in part for sender in (1, 2) if sender == 2 or n < 10])
        for part in (range(cut), range(cut, 30))]
    trio("import", *files, "--dataset", "a")
    records = archived(trio, "a")
    last = [each for each in records if each["sensor"] == records[0]["sensor"]][-1]
    assert "bad_data" in last["flags"]
