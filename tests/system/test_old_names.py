"""A script with an old catalogue saves nothing in a sensor that has lost its name."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE_S, Cluster, eventually, pause_process
from known_bugs import known_bug
from namespaces import dropping
from nodes import paused, settle
from python_package import freezeframe as ff
from usage import Script, now, place, record, rows, save

CUT_OFF = 5002  # The id of a group of processes.


def values_of_the_former(cluster: Cluster) -> list[int]:
    saved = rows(cluster, "range", "@1", "now", "--current-names", "--sensors", "feeder-old")
    return [row["values"]["v"] for row in saved]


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
    before = len(rows(isolated, "range", "@1", "now", "--sensors", "feeder*"))
    if script and past != "ran":
        script.save("feeder")
        before += 1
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
    assert values_of_the_former(isolated) == [1] * before


@pytest.mark.parametrize("change", ["retired", "replaced"])
def test_a_script_that_was_paused_meanwhile_goes_on_with_its_other_sensors(trio: Cluster,
                                                                           change: str) -> None:
    script = Script(trio)
    script.keep_saving(0.2, "feeder", "other")
    pause_process(script.process.pid)
    if change == "retired":
        trio("sensors", "feeder", "--retire")
    else:
        trio("sensors", "feeder", "--rename", "feeder-old")
        trio("sensors", "feeder", "--add", "v")
    time.sleep(1.3 if change == "replaced" else 2.2)
    script.send(record("other"))
    script.send(record("feeder", 2))
    script.process.send_signal(signal.SIGCONT)
    assert script.answer()["status"] == "saved"
    script.answer()
    script.keep_saving(0.5, "other", "feeder", value=3)
    if change == "replaced":
        assert values_of_the_former(trio) == [1] * 4


def miss_changes_of_names(cluster: Cluster, names: list[str], reused: bool,
                          lateness: str = "5s") -> Script:
    """Gives a script that is still paused, and that also writes `feeder`."""
    cluster("dataset", "create", "first")
    cluster("dataset", "create", "west", "--lateness", lateness)  # On nodes 3 to 5.
    cluster("sensors", "feeder", *names, "--add", "v", "--dataset", "west")
    script = Script(cluster, "--dataset", "west")
    script.keep_saving(0.2, "feeder", names[0])
    pause_process(script.process.pid)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: cluster("sensors", name, "--rename", f"former-{name}",
                                           "--dataset", "west"), names))
    if reused:
        cluster("sensors", *names, "--add", "v", "--dataset", "west")
    # This returns once the group has heard of it, and so of all that came before.
    cluster("sensors", f"former-{names[0]}", "--rename", "gone", "--dataset", "west")
    return script


@pytest.mark.parametrize("reused", [False, True])
def test_a_script_that_missed_a_change_of_names_goes_on_without_the_directory(
        cluster: Cluster, reused: bool) -> None:
    script = miss_changes_of_names(cluster, ["other"], reused)
    with paused(cluster, 0, 1, 2):
        script.process.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        assert script.write(record("feeder", time=now()))["status"] == "saved"
        assert script.write(record("other"))["status"] == ("invalid" if reused else "saved")
    eventually(lambda: script.write(record("other"))["status"] == "saved")


def test_a_script_goes_on_by_a_name_that_has_come_back(cluster: Cluster) -> None:
    script = miss_changes_of_names(cluster, ["other"], reused=True)
    cluster("sensors", "other", "--rename", "stand-in", "--dataset", "west")
    cluster("sensors", "gone", "--rename", "other", "--dataset", "west")
    with paused(cluster, 0, 1, 2):
        script.process.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        assert script.write(record("other"))["status"] == "saved"


@known_bug("a script that missed over 64 reuses of names waits for the directory",
           fails_at="timed ==")
def test_a_script_that_missed_very_many_names_holds_no_frontier_for_long(cluster: Cluster) -> None:
    script = miss_changes_of_names(cluster, [f"other{n}" for n in range(65)], reused=True,
                                   lateness="500ms")
    store = ff.connect(cluster.file)
    store.at(now(), dataset="west", wait="60s")
    with paused(cluster, 0, 1, 2):
        script.process.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        script.send(record("feeder", time=now()))
        script.send(record("feeder"))
        script.send(record("other0"))
        assert len(store.at(now(0.5), dataset="west", wait="30s")) == 2
    timed, *others = (script.answer()["status"] for _ in range(3))
    assert others == ["saved", "invalid"]
    assert timed == "saved"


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
