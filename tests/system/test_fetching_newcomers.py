"""A newcomer that has yet to fetch the history is no reason for anything else to go wrong."""

import time

from harness import Cluster, eventually
from nodes import paused, start_nodes, state_of
from test_second_faults import await_members, first_group, lose_node_0, with_blocks
from tiers import Site, answers, await_eviction, fill, local_blocks, metric, site, troubles
from usage import MakeCluster, Script, now, record, write

__all__ = ["site"]


def test_an_effect_waits_for_the_replicas_that_have_its_cause(make_cluster: MakeCluster) -> None:
    causes: list[str] = []

    def with_a_cause(**shape: int) -> Cluster:
        cluster = make_cluster(**shape)
        causes.extend(each["token"] for each in write(cluster, record("trip"), record("trip")))
        return cluster

    cluster, _ = with_blocks(with_a_cause)
    lose_node_0(cluster)
    cluster("dataset", "set", "live", "--lateness", "30s")
    script = Script(cluster)
    script.save("breaker", time=now(0.05))
    assert first_group(cluster)["short_of_copies"]
    with paused(cluster, 1, 2):
        script.send(record("breaker", time=now(0.05), causes=causes[:1]))
        time.sleep(2)
    assert script.answer()["status"] == "saved"


def test_its_peers_go_on_evicting_and_it_copies_nothing_from_the_tier(site: Site) -> None:
    cluster = site.tiered(site.folder(), local="forever", spares=1)
    written = fill(cluster)
    before = answers(cluster, written)
    eventually(lambda: all(local_blocks(cluster, node) for node in range(3)))
    cluster.kill(0)
    cluster("replace", "--after", "60s")
    await_members(cluster, 1, 2, 3)
    cluster("dataset", "set", "live", "--local-retention", "0s")
    await_eviction(cluster, 1, 2)
    assert first_group(cluster)["short_of_copies"]
    assert "has not reached" not in troubles(cluster)

    cluster.kill(1)  # So that the newcomer waits no longer.
    eventually(lambda: first_group(cluster)["short_of_copies"] is None)
    assert not local_blocks(cluster, 3) and not metric(cluster, 3, "tier_evicted_bytes_total")
    assert answers(cluster, written) == before


def test_a_drain_waits_until_the_history_has_three_copies_again(make_cluster: MakeCluster) -> None:
    cluster, _ = with_blocks(make_cluster)
    cluster("replace", "--after", "12s")
    cluster.kill(0)
    await_members(cluster, 1, 2, 3)
    cluster("drain", 0, "--no-wait")  # So that it does not take its place back.
    start_nodes(cluster, 0)
    eventually(lambda: state_of(cluster, 0) != "down")
    assert "No replica is left" in cluster("drain", 0).stdout
    assert first_group(cluster)["short_of_copies"] is None
