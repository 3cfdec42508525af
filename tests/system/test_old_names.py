"""A script with an old catalogue saves nothing in a sensor that has lost its name."""

import subprocess
import time

import pytest
from harness import PATIENCE_S, Cluster
from namespaces import dropping
from nodes import paused, settle
from usage import Script, place, record, rows, save

CUT_OFF = 5002  # The id of a group of processes.


@pytest.mark.parametrize("past", ["none", "ran", "wrote it", "saw it renamed", "saw it moved"])
def test_a_record_does_not_go_to_the_former_holder_of_its_name(isolated: Cluster,
                                                               past: str) -> None:
    isolated("sensors", "feeder", "--add", "v")
    isolated.kill(2)
    isolated.spawn("node", "--id", 2, "--dir", isolated.data_dir(2), group=CUT_OFF,
                   stderr=subprocess.DEVNULL)
    settle(isolated)
    if past == "saw it moved":
        isolated("dataset", "set", "live", "--class", "slow", "--lateness", "10ms")
        isolated("sensors", "feeder", "--move-to-class", "slow")
    save(isolated, "feeder", 1)
    script = None if past == "none" else Script(isolated, group=CUT_OFF)
    if script:
        script.save("other" if past == "ran" else "feeder")
    if script and past == "saw it renamed":
        isolated("sensors", "feeder", "--rename", "feeder-old")
        script.keep_saving(1.5, "feeder")
    with dropping(f"meta skgid {CUT_OFF} tcp dport {{ {Cluster.PORT}, {Cluster.PORT + 1} }}",
                  f"meta skgid != {CUT_OFF} tcp dport {Cluster.PORT + 2}"):
        if past != "saw it renamed":
            isolated("sensors", "feeder", "--rename", "feeder-old")
        isolated("sensors", "feeder", "--add", "v")
        script = script or Script(isolated, group=CUT_OFF)
        if past not in ("none", "ran"):
            time.sleep(1)  # For so long a script may go on with a sensor that it is writing.
        script.send(record("feeder", 2))
        time.sleep(4)
    script.process.communicate(timeout=PATIENCE_S)
    saved = rows(isolated, "range", "@1", "now", "--current-names", "--sensors", "feeder-old")
    assert {row["values"]["v"] for row in saved} == {1}


def test_a_name_is_not_given_away_while_its_writer_could_not_be_told(cluster: Cluster) -> None:
    place(cluster, "feeder", 1)
    cluster("sensors", "feeder", "--rename", "feeder-old")
    with paused(cluster, 4, 5):  # They may as well be cut off, with a script that is writing.
        assert "group 1 does not" in cluster("sensors", "feeder", "--add", "v", expect=5).stderr
        cluster("sensors", "other", "--add", "v")
    cluster("sensors", "feeder", "--add", "v")


def test_a_script_goes_on_by_a_name_that_nobody_has_while_the_directory_is_down(
        cluster: Cluster) -> None:
    place(cluster, "feeder", 1)
    script = Script(cluster)
    script.keep_saving(1, "feeder")
    cluster("sensors", "feeder", "--rename", "feeder-1")
    script.keep_saving(1, "feeder")
    with paused(cluster, 0, 1):
        script.keep_saving(4, "feeder")
    script.keep_saving(1.5, "feeder")
