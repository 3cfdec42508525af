"""A class that is down stops no other class, whatever their sensors and records have shared."""

import time

from harness import Cluster, eventually
from nodes import paused
from python_package import freezeframe as ff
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


def test_a_saved_cause_in_a_class_that_is_down_holds_no_other(trio: Cluster) -> None:
    put_far_in_a_class_of_nodes_3_to_5(trio)
    [cause] = write(trio, record("far"))
    script = Script(trio)
    eventually(lambda: script.write(record("near", time=now(0.08)))["status"] == "saved")
    with paused(trio, 3, 4, 5):
        script.send(record("near", time=now(0.08), causes=[cause["token"]]))
        time.sleep(1)
        trio("at", now(), "--class", "default", "--wait", "5s")
        assert script.write(record("near", causes=[cause["token"]]))["status"] == "saved"


def test_an_effect_of_a_receipt_that_is_saved_needs_nothing_of_its_group(trio: Cluster) -> None:
    put_far_in_a_class_of_nodes_3_to_5(trio)
    writer = ff.connect(trio.file).writer()
    cause = writer.append("far", {"v": 1})
    assert cause.status == writer.append("near", {"v": 1}).status == "saved"
    with paused(trio, 3, 4, 5):
        assert writer.append("near", {"v": 2}, causes=[cause]).stamp > cause.stamp


def test_a_sensors_former_class_holds_no_other(trio: Cluster) -> None:
    put_far_in_a_class_of_nodes_3_to_5(trio)
    trio("sensors", "far", "--move-to-class", "default")
    time.sleep(1)
    write(trio, record("far"))
    with paused(trio, 3, 4, 5):
        script = Script(trio)
        script.send(record("far"))
        time.sleep(3)
        trio("at", now(), "--class", "default", "--wait", "5s")
        assert script.answer()["status"] == "saved"
