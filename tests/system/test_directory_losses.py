"""A directory that has lost changes gives out no id again, and undoes nothing that keeps data."""

import contextlib
import shutil
import subprocess
import time

import pytest
from harness import Cluster, eventually
from nodes import dead, kill_nodes, settle
from usage import (MakeCluster, agreed_digests, archived, digests, import_text, now, place, record,
                   rows, save, verdict, write)

DIRECTORY = 0, 1, 2
LOST = 4
TABLE = "time,v\n2020-01-01T00:00:00Z,1\n"


def copy_directory(cluster: Cluster) -> None:
    cluster("replace", "--after", "never")
    with dead(cluster, *DIRECTORY):
        for node in DIRECTORY:
            shutil.copytree(cluster.data_dir(node) / "directory", cluster.dir / f"old-{node}")
    settle(cluster)


def put_directory_back(cluster: Cluster) -> None:
    with dead(cluster, *DIRECTORY):
        for node in DIRECTORY:
            shutil.rmtree(cluster.data_dir(node) / "directory")
            (cluster.dir / f"old-{node}").rename(cluster.data_dir(node) / "directory")
    settle(cluster, *DIRECTORY)


def test_no_id_is_given_while_a_group_that_may_know_it_is_down(cluster: Cluster) -> None:
    place(cluster, "first", 0)
    copy_directory(cluster)
    place(cluster, "forgotten", 1)
    stamp = save(cluster, "forgotten", 5)
    with dead(cluster, 3, 4, 5):
        put_directory_back(cluster)
        refusal = cluster("sensors", "newcomer", "--add", "v", expect=5).stderr
        assert "until two replicas of group 1" in refusal
        cluster("sensors", "first", "--add", "v", "--tag", "bay=7")
    settle(cluster)

    cluster("recover", "--trust-disks", "--yes")
    read = "range", "@0", save(cluster, "newcomer", 7)
    assert [row["values"] for row in rows(cluster, *read, "--sensors", "newcomer")] == [{"v": 7}]
    assert [row["stamp"] for row in rows(cluster, *read, "--sensors", "lost-1")] == [stamp]


def test_the_removal_of_a_group_is_taken_back(cluster: Cluster) -> None:
    """Readers may have stopped asking it, so no sensor may begin there."""
    save(cluster, "first")
    cluster("dataset", "create", "other", "--groups", 2)  # So the removed one keeps its nodes.
    copy_directory(cluster)
    cluster("rebalance", "--remove-groups", 1)
    put_directory_back(cluster)
    eventually(lambda: cluster.json("status", "--json")["groups"][1]["removed"])


def test_the_id_of_a_sensor_that_no_stream_has_claimed_is_not_given_again(trio: Cluster) -> None:
    """Its records may be in a spool."""
    save(trio, "first")
    copy_directory(trio)
    trio("sensors", "forgotten", "--add", "v")
    save(trio, "first")
    put_directory_back(trio)

    assert "the directory has lost sensors" in verdict(trio, record("newcomer"))


def test_a_lost_sensor_with_only_late_records_leaves_the_late_log_readable(trio: Cluster) -> None:
    save(trio, "first")
    copy_directory(trio)
    assert verdict(trio, record("forgotten", True, time=now(-60))) == "late"
    put_directory_back(trio)

    trio("recover", "--trust-disks", "--yes")
    assert [row["sensor"] for row in rows(trio, "late", "@0", now())] == ["lost-1"]


def test_later_changes_undo_no_hold_or_retention_that_was_lost(cluster: Cluster) -> None:
    west = "--dataset", "west"
    for name in "east", "west":
        cluster("dataset", "create", name, "--retention", "1h")
    [group] = cluster.json("status", "--json", *west)["groups"]
    assert sorted(group["members"] + group["learners"]) == [3, 4, 5]
    copy_directory(cluster)
    cluster("dataset", "set", "west", "--retention", "30d")
    cluster("hold", "add", now(-1), now(), "--why", "a fault", *west)
    with dead(cluster, 3, 4, 5):
        put_directory_back(cluster)
        for lateness in "11ms", "12ms", "13ms":
            cluster.spawn("dataset", "set", "west", "--lateness", lateness)
            eventually(lambda: lateness in cluster("dataset", "list").stdout)
    settle(cluster)

    eventually(lambda: "30d" in cluster("dataset", "list").stdout, 15)
    assert "the directory had lost it" in cluster("hold", "list", *west).stdout
    cluster("hold", "drop", 1, *west)
    cluster("dataset", "set", "west", "--retention", "2h", "--yes")
    assert "2h" in cluster("dataset", "list").stdout
    assert "had lost" not in cluster("hold", "list", *west).stdout


def test_a_group_that_was_lost_comes_back_with_its_records(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=3)
    save(cluster, "relay", 1)
    copy_directory(cluster)
    cluster("rebalance", "--add-groups", 1)
    place(cluster, "relay", 1)
    save(cluster, "relay", 2)
    stamp = save(cluster, "relay", 3)
    before = agreed_digests(cluster, stamp)
    put_directory_back(cluster)

    eventually(lambda: digests(cluster, stamp, wait="1s") == before, 15)
    read = "range", "@0", save(cluster, "relay", 4)
    assert [row["values"]["v"] for row in rows(cluster, *read)] == [1, 2, 3, 4]


@pytest.mark.parametrize("anchor_is_down", [False, True])
def test_a_new_dataset_does_not_take_a_lost_groups_id(make_cluster: MakeCluster,
                                                      anchor_is_down: bool) -> None:
    cluster = make_cluster(groups=2, spares=3)
    west = "--dataset", "west"
    for name in "east", "west":
        cluster("dataset", "create", name)
    copy_directory(cluster)
    cluster("rebalance", *west, "--add-groups", 1)
    anchor, added = (group["members"]
                     for group in cluster.json("status", *west, "--all", "--json")["groups"])
    assert not {*anchor, *added} & {*DIRECTORY}
    with dead(cluster, *added, *(anchor if anchor_is_down else ())):
        put_directory_back(cluster)
        import_text(cluster, "relay.csv", TABLE, "--dataset", "event")
    eventually(lambda: cluster("at", "now", *west, expect=None).returncode == 0)


@pytest.mark.parametrize("lost", ["a group", "sensors", "the finish"])
def test_no_backup_is_made_of_a_catalogue_that_has_lost_changes(make_cluster: MakeCluster,
                                                                lost: str) -> None:
    cluster = make_cluster(groups=1, spares=3)
    import_text(cluster, "relay.csv", TABLE, "--dataset", "event", "--keep-open")
    save(cluster, "relay")
    copy_directory(cluster)
    changes: dict[str, tuple[object, ...]] = {"a group": ("rebalance", "--add-groups", 1),
                                              "sensors": ("sensors", "other", "--add", "v"),
                                              "the finish": ("dataset", "finish", "event")}
    cluster(*changes[lost])
    save(cluster, "other" if lost == "sensors" else "relay")
    with dead(cluster, 3, 4, 5) if lost == "a group" else contextlib.nullcontext():
        put_directory_back(cluster)
        assert f"has lost {lost}" in cluster("backup", "--to", cluster.dir / "v", expect=8).stderr
    if lost != "a group":
        cluster(*(("recover", "--trust-disks", "--yes") if lost == "sensors" else changes[lost]))
    eventually(lambda: cluster("backup", "--to", cluster.dir / "v", expect=None).returncode == 0)


def test_a_group_whose_replicas_were_all_replaced_since_is_found(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2, spares=3)
    place(cluster, "relay", 1)
    copy_directory(cluster)
    for node in 3, 4, 5:
        cluster("replace", node, "--with", node + 3)
    stamp = save(cluster, "relay")
    before = agreed_digests(cluster, stamp)
    put_directory_back(cluster)

    eventually(lambda: digests(cluster, stamp, wait="1s") == before)
    save(cluster, "relay", 2)


def test_an_import_takes_no_id_of_a_dataset_that_was_lost(trio: Cluster) -> None:
    copy_directory(trio)
    import_text(trio, "first.csv", TABLE, "--dataset", "forgotten")
    put_directory_back(trio)

    import_text(trio, "second.csv", TABLE, "--dataset", "next")
    assert [row["sensor"] for row in archived(trio, "next")] == ["second"]


def test_a_group_on_other_nodes_takes_no_id_of_a_lost_dataset(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=3)
    copy_directory(cluster)
    import_text(cluster, "relay.csv", TABLE, "--dataset", "event")
    put_directory_back(cluster)
    assert "Added group 2" in cluster("rebalance", "--add-groups", 1).stderr


def move_after_a_copy(make_cluster: MakeCluster) -> tuple[Cluster, str]:
    """From a group on nodes 3 to 5 to a class on the directory's. Gives its stamp there."""
    cluster = make_cluster(groups=2)
    place(cluster, "moved", 1)
    save(cluster, "moved")
    cluster("dataset", "set", "live", "--class", "near", "--lateness", "2ms")
    [group] = [each for each in cluster.json("status", "--json", "--all")["groups"]
               if each["class"] == "near"]
    assert sorted(group["members"] + group["learners"]) == [*DIRECTORY]
    write(cluster, record("native"), args=["--class", "near"])
    copy_directory(cluster)
    cluster("sensors", "moved", "--move-to-class", "near")
    return cluster, save(cluster, "moved")


def read_class(cluster: Cluster, stamp: str) -> subprocess.CompletedProcess[str]:
    return cluster("at", stamp, "--class", "near", "--sensors", "*", "--wait", "1s", expect=None)


def check_whole_or_refused(cluster: Cluster, stamp: str) -> None:
    for _ in range(6):
        done = read_class(cluster, stamp)
        assert "moved" in done.stdout or done.returncode in (3, LOST, 5), done
        time.sleep(0.25)


def test_a_class_is_refused_until_a_lost_move_to_it_is_back(make_cluster: MakeCluster) -> None:
    cluster, stamp = move_after_a_copy(make_cluster)
    with dead(cluster, 3, 4, 5):
        put_directory_back(cluster)
        check_whole_or_refused(cluster, stamp)
        refusal = cluster("sensors", "native", "--rename", "local", expect=5).stderr
        assert "the directory has lost changes" in refusal
        cluster("late", "@0", stamp, "--class", "near", "--sensors", "*", expect=5)
    eventually(lambda: read_class(cluster, stamp).returncode == LOST)
    assert "moved" in eventually(lambda: read_class(cluster, now()).stdout)
    cluster("sensors", "native", "--rename", "local")


def test_a_rename_while_that_class_is_down_hides_no_lost_move(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=3)
    place(cluster, "moved", 0)
    for name in "beside-the-directory", "near":
        cluster("dataset", "set", "live", "--class", name, "--lateness", "2ms")
    write(cluster, record("other"), args=["--class", "beside-the-directory"])
    write(cluster, record("native"), args=["--class", "near"])
    copy_directory(cluster)
    cluster("sensors", "moved", "--move-to-class", "near")
    stamp = save(cluster, "moved")
    kill_nodes(cluster, 6, 7, 8)
    with dead(cluster, 3, 4, 5):
        put_directory_back(cluster)
        cluster("sensors", "other", "--rename", "renamed")
        assert "has not answered since" in cluster("sensors", "native", "--rename", "local",
                                                   expect=5).stderr
    settle(cluster, 3, 4, 5)
    check_whole_or_refused(cluster, stamp)


def answer(cluster: Cluster, *read: object) -> str | None:
    """None if it is `lost`. It waits out the refusals that last while the directory finds that."""
    def settled() -> subprocess.CompletedProcess[str] | None:
        done = cluster(*read, "--json", "--wait", "30s", expect=None)
        return None if done.returncode == 5 else done

    done: subprocess.CompletedProcess[str] = eventually(settled)
    assert done.returncode in (0, LOST), done
    return done.stdout if done.returncode == 0 else None


@pytest.mark.parametrize("change", [("--rename", "x"), ("--add", "v", "--tag", "bay=8")])
def test_only_the_span_of_lost_labels_is_given_up(cluster: Cluster,
                                                  change: tuple[str, ...]) -> None:
    for name in "calm", "changed":
        cluster("sensors", name, "--add", "v", "--tag", "bay=7")
        save(cluster, name)
    copy_directory(cluster)
    earlier = save(cluster, "calm")
    kept = [("at", earlier), ("at", earlier, "--tag", "bay=7")]
    answers = [answer(cluster, *read) for read in kept]
    cluster("sensors", "changed", *change)
    during = save(cluster, "calm")
    put_directory_back(cluster)

    for selection in (), ("--tag", "bay=7"), ("--sensors", "*"), ("--sensors", "changed"):
        assert answer(cluster, "at", during, *selection) is None, selection
    assert answer(cluster, "at", during, "--sensors", "x") is None
    assert [answer(cluster, *read) for read in kept] == answers
    assert "changed" in (answer(cluster, "at", during, "--current-names") or "")
    eventually(lambda: answer(cluster, "at", now(), "--sensors", "changed"))
    assert answer(cluster, "late", earlier, during) is None
    assert answer(cluster, "changes", "--from", earlier, "--sensors", "c*") is None


def test_a_lost_sensor_that_changed_class_changes_no_picture(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2)
    cluster("dataset", "set", "live", "--class", "near", "--lateness", "2ms")
    write(cluster, record("native"), args=["--class", "near"])
    earlier = save(cluster, "old")
    cluster("at", earlier, "--wait", "30s")
    copy_directory(cluster)
    added = save(cluster, "forgotten")
    cluster("at", added, "--wait", "30s")
    cluster("sensors", "forgotten", "--move-to-class", "near")
    moved = save(cluster, "forgotten")
    selections = (), ("--sensors", "*"), ("--class", "near"), ("--class", "default")
    reads = [("at", at, *each) for at in (earlier, added, moved) for each in selections]
    reads.append(("at", added, "--sensors", "old"))
    before = {read: answer(cluster, *read) for read in reads}
    put_directory_back(cluster)

    eventually(lambda: cluster("recover", "--trust-disks", "--yes", expect=None).returncode == 0)
    for read in reads:
        has_it = "forgotten" in (before[read] or "")
        may_be_lost = read[1] == moved or has_it
        assert answer(cluster, *read) in (before[read], *([None] if may_be_lost else [])), read
    assert answer(cluster, "at", moved, "--sensors", "forgotten") is None
    assert "lost-2" in (answer(cluster, "at", moved, "--current-names") or "")
