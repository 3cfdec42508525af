"""What a command has checked still holds when the directory makes its change."""

from harness import PATIENCE_S, eventually
from nodes import status
from usage import MakeCluster, record, write


def test_each_replacement_that_is_accepted_is_carried_out(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2, spares=3)
    with cluster.paused(8):  # Both wait for it between their checks and their changes.
        commands = {node: cluster.spawn("replace", node, "--no-wait") for node in (3, 4)}
        codes = {node: command.wait(PATIENCE_S) for node, command in commands.items()}
    assert sorted(codes.values()) in ([0, 0], [0, 8])
    accepted = {node for node, code in codes.items() if code == 0}

    def roster() -> set[int]:
        group = status(cluster)["groups"][1]
        return {*group["members"], *group["learners"]}

    eventually(lambda: not accepted & roster(), 30)


def test_a_rebalance_leaves_a_drain_that_was_given_meanwhile(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2)
    write(cluster, record("relay", 1))
    rebalance = cluster.spawn("rebalance", "--remove-groups", 1)
    eventually(lambda: "drain" in cluster("audit").stdout)
    eventually(lambda: cluster("drain", 3, 4, 5, expect=None).returncode == 0)
    assert rebalance.wait(PATIENCE_S) == 0
    assert [node["state"] for node in status(cluster)["nodes"][3:]] == ["drained"] * 3


def test_a_spare_that_has_just_filled_gets_no_group(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({3: 100}, spares=3)
    (cluster.data_dir(3) / "filler").write_bytes(bytes(60 << 20))
    assert "with room" in cluster("rebalance", "--add-groups", 1, expect=5).stderr
