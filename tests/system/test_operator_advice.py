"""What the operator's commands say, and do unasked, fits the cluster's real state."""

from harness import Cluster, eventually
from usage import digest, save


def test_verify_gives_its_verdict_beside_a_dead_replica(trio: Cluster) -> None:
    stamp = save(trio, "relay")
    answer = digest(trio, stamp)
    trio.kill(0)
    done = trio("verify", stamp, answer, "--wait", "3s", expect=5)
    assert f"{answer} as given" in done.stderr and "no replica" not in done.stderr


def test_data_that_cannot_be_opened_is_not_called_lost(trio: Cluster) -> None:
    trio.down()
    for node in trio.nodes:  # Even root can open nothing through a loop of links.
        folder = trio.data_dir(node) / "directory"
        (folder / "retired").symlink_to("retired")
    said = trio.up(expect=5).stderr
    assert "cannot open its data" in said and "remove" not in said


def test_enrolling_nodes_does_not_make_a_dropped_dataset_again(trio: Cluster) -> None:
    trio("dataset", "create", "west")
    trio("dataset", "drop", "live", "--yes")
    trio.up()
    assert "live" not in trio.json("status", "--json", "--dataset", "west")["datasets"]


def test_status_works_in_a_cluster_that_has_no_live(trio: Cluster) -> None:
    trio("dataset", "create", "west")
    trio("dataset", "drop", "live", "--yes")
    eventually(lambda: "west" in trio("status").stdout)
    eventually(lambda: trio("status", "--dataset", "live", expect=1))
