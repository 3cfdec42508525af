"""A writer's first on-time records of a sensor are saved through an outage of a group (P10)."""

import time

import pytest
from harness import Cluster
from nodes import dead, paused
from usage import Script, now, place, record, save


@pytest.mark.parametrize("fault", ["all-paused", "two-killed", "all-killed"])
def test_they_are_not_passed_by_another_writer_of_the_group(cluster: Cluster, fault: str) -> None:
    cluster("dataset", "set", "live", "--lateness", "500ms")
    for name, group in {"known": 0, "relay": 1, "other": 1}.items():
        place(cluster, name, group)
        save(cluster, name)
    script, other = Script(cluster), Script(cluster)
    script.save("known")
    other.save("other", time=now())
    nodes = (4, 5) if fault == "two-killed" else (3, 4, 5)
    with (paused if fault == "all-paused" else dead)(cluster, *nodes):
        script.send(record("relay", time=now()))
        time.sleep(1.5)  # The outage outlasts the lateness.
    assert script.answer()["status"] == "saved"
