"""A relay's first state says when it began. That outlasts any run, and is logged only if news."""

import time

import pytest
from harness import Cluster, eventually
from nodes import paused
from site_gateway import Gateway, final_records, late_log
from substation import Publisher, breaker, goose
from test_substation import SAMPLES, STATES, bus
from test_substation_captures import times
from test_substation_meaning import states
from usage import SECOND, picture

__all__ = ["bus"]


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_run_within_an_outage_logs_only_the_changes_that_no_run_heard(
        isolated: Cluster, bus: Publisher, end: str) -> None:
    gateway = Gateway(isolated, STATES)
    changed = (time.time_ns() // SECOND - 600) * SECOND
    for state in 1, 2:
        heard = goose(changed + state * SECOND, state, breaker(state == 2))
        bus.send(heard)
        eventually(lambda: state in states(picture(isolated, "now")))
    gateway.stop()
    with paused(isolated):
        gateway = Gateway(isolated, STATES)
        bus.send(heard)
        bus.send(goose(changed, 9, breaker(True), sender=2))
        eventually(lambda: any(changed.to_bytes(8, "little") in file.read_bytes()
                               for file in gateway.folder.rglob("*.waiting")), 10)
        getattr(gateway, end)()
    gateway = Gateway(isolated, STATES)
    eventually(lambda: changed in times(late_log(isolated)))
    eventually(lambda: not list(gateway.folder.rglob("*.waiting")))
    assert gateway.stop()["kept"] == 0
    assert changed + 2 * SECOND not in times(late_log(isolated))


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_change_in_a_restart_is_logged_unless_the_last_run_heard_otherwise_since(
        isolated: Cluster, bus: Publisher, is_slow: bool) -> None:
    gateway = Gateway(isolated, STATES)
    bus.send(goose(0, 1, breaker(False), 3000))
    eventually(lambda: picture(isolated, "now"))
    changed = (time.time_ns() // SECOND + 1) * SECOND
    bus.report = lambda count: [goose(0, 1, breaker(False), 3000)] * (count % 400 == 0)
    eventually(lambda: time.time_ns() > changed + 4 * SECOND)
    picture(isolated, "now")
    gateway.stop()
    if not is_slow:
        changed = (time.time_ns() // SECOND + 1) * SECOND
        eventually(lambda: time.time_ns() > changed + SECOND // 4)
    bus.report = lambda count: [goose(changed, 2, breaker(True), 3000)] * (count % 400 == 0)
    gateway = Gateway(isolated, STATES)
    eventually(lambda: 2 in states(picture(isolated, "now")))
    eventually(lambda: not list(gateway.folder.rglob("*.waiting")))
    assert gateway.stop()["kept"] == 0
    assert (changed in times([*final_records(isolated), *late_log(isolated)])) != is_slow


def test_a_relay_that_the_next_run_does_not_list_is_not_good_for_ever(
        isolated: Cluster, bus: Publisher) -> None:
    gateway = Gateway(isolated, 'slot = "bay"\n' + STATES)
    bus.send(goose(0, 1, breaker(False), 4000))
    eventually(lambda: picture(isolated, "now"))
    gateway.stop()
    Gateway(isolated, 'slot = "bay"\n' + SAMPLES)
    eventually(lambda: "bad_data" in picture(isolated, "now")[0]["flags"], 30)
