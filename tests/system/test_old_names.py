"""A script with an old catalogue saves nothing in a sensor that has lost its name."""

import subprocess
import time

import pytest
from harness import PATIENCE_S, Cluster
from known_bugs import known_bug
from namespaces import dropping
from nodes import settle
from usage import Script, record, rows, save

CUT_OFF = 5002  # The id of a group of processes.


@pytest.mark.parametrize("ran_before", [
    False,
    pytest.param(True, marks=known_bug("a running script keeps old names", fails_at="== [1]"))])
def test_a_record_does_not_go_to_the_former_holder_of_its_name(
        isolated: Cluster, ran_before: bool) -> None:
    isolated("sensors", "feeder", "--add", "v")
    isolated.kill(2)
    isolated.spawn("node", "--id", 2, "--dir", isolated.data_dir(2), group=CUT_OFF,
                   stderr=subprocess.DEVNULL)
    settle(isolated)
    save(isolated, "feeder", 1)
    script = Script(isolated, group=CUT_OFF) if ran_before else None
    if script:
        script.save("other")
    with dropping(f"meta skgid {CUT_OFF} tcp dport {{ {Cluster.PORT}, {Cluster.PORT + 1} }}",
                  f"meta skgid != {CUT_OFF} tcp dport {Cluster.PORT + 2}"):
        isolated("sensors", "feeder", "--rename", "feeder-old")
        isolated("sensors", "feeder", "--add", "v")
        script = script or Script(isolated, group=CUT_OFF)
        script.send(record("feeder", 2))
        time.sleep(4)
    script.process.communicate(timeout=PATIENCE_S)
    saved = rows(isolated, "range", "@1", "now", "--current-names", "--sensors", "feeder-old")
    assert [row["values"]["v"] for row in saved] == [1]
