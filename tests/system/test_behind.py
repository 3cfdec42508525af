"""What an operator is told of a cluster that has fallen behind."""

from harness import Cluster, eventually


def test_status_says_that_a_stalled_dataset_is_behind_and_not_gaining(trio: Cluster) -> None:
    def speed() -> object:
        return (trio.json("status", "--json")["behind"] or {}).get("frontier_speed")

    trio("at", "now")
    for node in (1, 2):
        trio.kill(node)
    eventually(lambda: speed() == 0)
    assert "behind, and its frontier stands still" in trio("status").stdout
