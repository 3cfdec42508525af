"""Emptying nodes and removing groups, under load."""

import contextlib
import time
from pathlib import Path
from typing import Any

from harness import Cluster, eventually
from nodes import kill_nodes, paused, start_nodes, state_of, status
from python_package import freezeframe as ff
from steady_load import SteadyLoad
from test_spreading import MakeMachines, make_machines
from usage import (MakeCluster, digest, digests, group_of, import_text, nanos, now, picture, place,
                   rows, save)

__all__ = ["make_machines"]


def in_use(cluster: Cluster, dataset: str = "live") -> set[int]:
    state = cluster.json("status", "--json", "--dataset", dataset)
    return {node for group in (*state["groups"], state["directory"])
            for node in group["members"] + group["learners"]}


def audited(cluster: Cluster, what: str) -> list[Any]:
    return [(each["subject"], each["after"]) for each in cluster.json("audit", "--json")["changes"]
            if each["what"] == what]


def test_a_cluster_moves_to_new_machines_and_its_clients_follow(
        make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "old"), (2, "old"), (3, "old")] * 2)
    import_text(cluster, "a.csv", "time,v\n2024-01-01T00:00:00Z,1\n", "--dataset", "faults")
    answer = digest(cluster, instant := save(cluster, "relay"))
    pictures = cluster.dir / "pictures"
    with SteadyLoad(cluster, others=["relay"]) as load, open(pictures, "w") as file:
        watcher = cluster.spawn("watch", "--rate", 10, stdout=file)
        cluster.add([(4, "a"), (5, "b"), (6, "c")])
        assert "any one rack" in cluster("drain", "--rack", "old").stdout
        assert in_use(cluster) | in_use(cluster, "faults") == {6, 7, 8}
        assert state_of(cluster, 0) == "drained"
        kill_nodes(cluster, *range(6))
        load.wait_for_progress()
        size = pictures.stat().st_size
        eventually(lambda: pictures.stat().st_size > size)
        assert watcher.poll() is None
    assert digests(cluster, instant) == [answer] * 3
    assert len(rows(cluster, "at", "2024-01-02T00:00:00Z", "--dataset", "faults")) == 1
    assert not [each for each in status(cluster)["warnings"] if "no answer" in each]
    assert audited(cluster, "drain") == [(f"node {node}", "drained") for node in range(6)]
    assert len(audited(cluster, "roster")) == 12


def test_nothing_goes_to_a_drained_node_until_that_is_undone(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(1, "a"), (2, "b"), (3, "c"), (4, "a")], spares=1)
    cluster("replace", "--after", "never")
    cluster("drain", 2)
    cluster("replace", "--after", "1s")
    cluster("dataset", "create", "west")
    assert "drain --undo 2" in cluster("replace", 0, "--with", 2, expect=8).stderr
    cluster("replace", 0, expect=8)
    assert in_use(cluster) | in_use(cluster, "west") == {0, 1, 3}
    assert not status(cluster)["crowded"]
    assert ("group 0", "node 2 by node 3 (drained)") in audited(cluster, "replacement")
    cluster("drain", "--undo", 2)
    eventually(lambda: status(cluster)["survives"] == "rack")


def test_a_drain_that_would_cost_a_majority_is_refused(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    cluster("replace", "--after", "never")
    assert "no other node can take it" in cluster("drain", 0, 1, expect=8).stderr
    assert "no node 9" in cluster("drain", 9, expect=None).stderr
    assert "no node is in a rack" in cluster("drain", "--rack", "attic", expect=None).stderr
    cluster.kill(3)
    assert "no other node can take it" in cluster("drain", 0, expect=8).stderr
    start_nodes(cluster, 3)
    eventually(lambda: state_of(cluster, 3) == "spare")
    cluster.kill(2)
    assert "no majority, because node 2 does not answer" in cluster("drain", 0, expect=8).stderr
    assert not audited(cluster, "drain")
    cluster("drain", 2)
    eventually(lambda: in_use(cluster) == {0, 1, 3})


def test_removed_groups_keep_their_answers_and_free_their_nodes(
        make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(groups=3)
    quiet = [f"quiet-{group}" for group in range(3)]
    for group, sensor in enumerate(quiet):
        place(cluster, sensor, group)
        place(cluster, f"load-{group}", group, "n")
        instant = save(cluster, sensor, group)
    answer = digest(cluster, instant)
    assert "at most 2" in cluster("rebalance", "--remove-groups", 3, expect=8).stderr
    assert "Would remove group 2" in cluster("rebalance", "--remove-groups", 1, "--dry-run").stderr
    plan = cluster.json("rebalance", "--remove-groups", 2, "--dry-run", "--json")
    assert plan["freed"] == [3, 4, 5, 6, 7, 8] and group_of(cluster, "quiet-2") == 2

    with SteadyLoad(cluster, others=quiet) as load:
        assert cluster.json("rebalance", "--remove-groups", 2, "--json")["freed"] == plan["freed"]
        kill_nodes(cluster, *plan["freed"])
        load.wait_for_progress()
    assert [(each["removed"], each["sensors"] > 0) for each in status(cluster)["groups"]] == [
        (False, True), (True, False), (True, False)]
    assert digests(cluster, instant) == [answer] * 3
    latest = picture(cluster, save(cluster, "quiet-1", 7), "--sensors", "quiet-*")
    assert [each["values"]["v"] for each in latest] == [0, 7, 2]
    assert "was removed" in cluster("sensors", "quiet-0", "--move-to", 1, expect=None).stderr

    cluster("backup", "--to", tmp_path / "vault")
    new = make_cluster(groups=1)
    new("restore", "--from", tmp_path / "vault")
    assert digest(new, instant) == answer
    assert [each["removed"] for each in status(new)["groups"]] == [False, True, True]


def test_a_running_reader_does_without_a_removed_group(cluster: Cluster) -> None:
    for sensor in ("quiet", "retired"):
        place(cluster, sensor, 1)
        instant = save(cluster, sensor, 5)
    cluster("sensors", "retired", "--retire")
    answer = digest(cluster, instant)
    store = ff.connect(cluster.file, warn=False)

    def read(wait: str = "30s") -> list[list[str]]:
        return [sorted(store.at(time.time_ns(), wait=wait, sensors=each)["sensor"])
                for each in (None, "s*", "still")]

    store.at(time.time_ns(), wait="30s")
    # A node that has a live group too keeps its replica, so these three keep the removed one.
    cluster("dataset", "create", "other", "--groups", 2)
    cluster("rebalance", "--remove-groups", 1)
    assert digest(cluster, instant) == answer
    cluster("sensors", "quiet", "--rename", "still")
    expected = [["retired", "still"], ["still"], ["still"]]
    assert read() == expected

    def reads_without_it() -> bool:
        assert read() == read() == expected
        with paused(cluster, 3, 4, 5), contextlib.suppress(ff.Error):
            return read("1s") == expected
        return False

    eventually(reads_without_it)


def test_the_audit_lists_credentials(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)
    cluster("cert", "alice", "--role", "reader")
    cluster.down()
    assert "`audit` will list this once" in cluster("cert", "--revoke", "alice").stderr
    cluster.up()
    cluster("cert")
    assert [after.split(",")[0] for name, after in audited(cluster, "credential")
            if name == "alice"] == ["issued as reader", "revoked as reader"]


def test_a_retired_sensor_moves_no_load(cluster: Cluster) -> None:
    cluster("sensors", "old", "--add", "v", "--rate", 4000)
    if group_of(cluster, "old") != 1:
        cluster("sensors", "old", "--move-to", 1)
    cluster("sensors", "old", "--retire")
    table = cluster("rebalance", "--remove-groups", 1, "--dry-run").stdout
    assert [line.split() for line in table.splitlines()[1:3]] == [["0", "0", "0"], ["1", "0", "0"]]


def test_the_audit_has_the_time_and_author_of_a_new_roster(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    began = now()
    cluster("drain", 2)
    rosters = [each for each in cluster.json("audit", "--json")["changes"]
               if each["what"] == "roster"]
    assert rosters
    for each in rosters:
        assert nanos(began) < nanos(each["when"]) < nanos(now()) and each["who"] == "the directory"
