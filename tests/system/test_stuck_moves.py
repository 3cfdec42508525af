"""Moves of replicas that cannot end are refused, or given up for ones that can."""

from harness import eventually
from nodes import kill_nodes, start_nodes, state_of, status
from object_stores import Minio
from test_spreading import MakeMachines, make_machines, spares
from tiers import Site, answers, await_eviction, fill, site
from usage import MakeCluster

__all__ = ["make_machines", "site"]


def test_a_drain_gives_up_a_dead_newcomer(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    cluster("replace", "--after", "never")
    eventually(lambda: spares(cluster) == [3, 4])
    fill(cluster, 100)
    drain = cluster.spawn("drain", 0)
    [folder] = eventually(lambda: list(cluster.dir.glob("node-[34]/group-0")))
    cluster.kill(int(folder.parent.name[-1]))
    assert eventually(lambda: drain.poll() is not None, 100) and drain.returncode == 0


def test_a_drain_whose_replicas_cannot_all_fit_is_refused(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 170}, spares=1)
    for name in "abc":
        cluster("dataset", "create", name)
        fill(cluster, 16, name)
    assert "have room" in cluster("drain", 0, expect=8).stderr
    assert state_of(cluster, 3) == "spare"


def test_a_class_uses_up_no_spare_as_a_site_returns(make_machines: MakeMachines) -> None:
    cluster = make_machines()
    cluster.add([(node + 1, f"site-{node % 3}/hall-{node // 3}") for node in range(6)], spares=3)
    cluster("dataset", "set", "live", "--class", "remote", "--lateness", "1s")
    lost = [each["id"] for each in status(cluster)["nodes"] if each["rack"].startswith("site-0")]
    kill_nodes(cluster, *lost)
    cluster("replace", "--after", "4s")
    eventually(lambda: status(cluster)["survives"] != "nothing")
    start_nodes(cluster, *lost)
    eventually(lambda: status(cluster)["survives"] == "site" and len(spares(cluster)) == 3)


def test_replace_leaves_a_replica_that_can_read_the_tier(site: Site) -> None:
    cluster = site.tiered(site.own(Minio(site.path / "store")), spares=2)
    written = fill(cluster)
    before = answers(cluster, written)
    await_eviction(cluster, 0, 1, 2)
    kill_nodes(cluster, 3, 4)
    start_nodes(cluster, 3, 4, env={"AWS_SECRET_ACCESS_KEY": "a-wrong-secret"})
    eventually(lambda: cluster("replace", 0))
    assert "has not reached the tier" in cluster("replace", 1, expect=8).stderr
    assert answers(cluster, written) == before


def test_a_new_group_takes_no_spare_whose_disk_is_full(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 40, 4: 40}, spares=5)
    cluster("rebalance", "--add-groups", 1)
    group = status(cluster)["groups"][1]
    assert sorted(group["members"] + group["learners"]) == [5, 6, 7]
