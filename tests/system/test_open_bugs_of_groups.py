"""Bugs in what the groups keep and hold back, which are still open."""

import time

from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import paused
from usage import Script, now, record, write


def put_far_in_a_class_of_nodes_3_to_5(trio: Cluster) -> None:
    trio.spares = 3
    trio.up()
    trio("dataset", "set", "live", "--class", "remote", "--lateness", "500ms")
    trio("rebalance", "--class", "remote", "--add-groups", 1)
    trio("sensors", "far", "--add", "v", "--class", "remote")
    trio("sensors", "far", "--move-to", 2)
    write(trio, record("far"))  # Its writer carries the move out.
    time.sleep(1)


@known_bug("an effect of a saved cause in a class that is down stops its own class",
           fails_at='"--class", "default"')
def test_a_saved_cause_in_a_class_that_is_down_holds_no_other(trio: Cluster) -> None:
    put_far_in_a_class_of_nodes_3_to_5(trio)
    [cause] = write(trio, record("far"))
    script = Script(trio)
    eventually(lambda: script.write(record("near", time=now(0.08)))["status"] == "saved")
    with paused(trio, 3, 4, 5):
        script.send(record("near", time=now(0.08), causes=[cause["token"]]))
        time.sleep(1)
        trio("at", now(), "--class", "default", "--wait", "5s")


@known_bug("a sensor's new writer stops its class while the sensor's former class is down",
           fails_at='"--class", "default"')
def test_a_sensors_former_class_holds_no_other(trio: Cluster) -> None:
    put_far_in_a_class_of_nodes_3_to_5(trio)
    trio("sensors", "far", "--move-to-class", "default")
    time.sleep(1)
    write(trio, record("far"))
    with paused(trio, 3, 4, 5):
        Script(trio).send(record("far"))
        time.sleep(3)
        trio("at", now(), "--class", "default", "--wait", "5s")
