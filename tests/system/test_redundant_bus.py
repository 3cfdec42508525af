"""Two networks that carry the same GOOSE give each state once, and in order."""

import time

from harness import Cluster, eventually
from site_gateway import Gateway, final_records
from substation import Publisher, breaker, goose
from test_relay_states import other
from test_substation import STATES, bus
from test_substation_meaning import states

__all__ = ["bus", "other"]


def test_a_pause_brings_no_old_state_back(isolated: Cluster, bus: Publisher,
                                          other: Publisher) -> None:
    gateway = Gateway(isolated, STATES + STATES.replace("tap", "other"))
    with gateway.paused():
        for _ in range(20):
            bus.send(goose(0, 99, breaker(False), sender=2))
            time.sleep(0.01)
        for state in 1, 2, 3:
            frame = goose(time.time_ns(), state, breaker(state == 2))
            for network in bus, other:
                network.send(frame)
            time.sleep(0.6)
    eventually(lambda: 3 in states(final_records(isolated, "--with-late")))
    gateway.stop()
    found = [each for each in states(final_records(isolated, "--with-late")) if each != 99]
    assert found == sorted(found) and set(found) == {1, 2, 3}
