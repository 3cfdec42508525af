"""Monitoring shows a replica that should be there and is not."""

import contextlib
import time

from harness import Cluster, eventually
from nodes import dead, healthy, held_by, page, paused, settle, start_nodes, status
from usage import import_text, place, save


def test_a_group_that_starts_on_empty_folders_raises_the_alarm(cluster: Cluster) -> None:
    place(cluster, "relay", 1)
    save(cluster, "relay")
    with dead(cluster, 3, 4, 5):
        for node in 3, 4, 5:
            cluster.data_dir(node).rename(cluster.dir / f"unmounted-{node}")
    time.sleep(8)
    eventually(lambda: held_by(cluster) == "lost")

    eventually(lambda: not all(healthy(cluster, node) for node in cluster.nodes), 15)
    eventually(lambda: any('group="1"' in page(cluster, node, "/metrics")[1]
                           for node in cluster.nodes), 15)


def test_a_wiped_node_is_not_well_until_it_has_its_archives(trio: Cluster) -> None:
    def replicas() -> int:
        return len(list(trio.data_dir(0).glob("*/vote")))

    for number in range(60):
        import_text(trio, "relay.csv", "time,v\n2020-01-01T00:00:00Z,1\n",
                    "--dataset", f"event-{number}")
    time.sleep(10)  # Finished archives fall silent.
    expected = replicas()

    trio.wipe(0)
    start_nodes(trio, 0)
    time.sleep(1)
    settle(trio, 0)

    assert status(trio)["warnings"] or replicas() == expected


def test_a_wiped_node_is_not_well_before_it_has_heard_any_peer(trio: Cluster) -> None:
    def first_answer() -> tuple[int, str] | None:
        with contextlib.suppress(ConnectionError):
            return page(trio, 0, "/healthz")
        return None

    trio.wipe(0)
    with paused(trio, 1, 2):
        start_nodes(trio, 0)
        code, why = eventually(first_answer)
    assert code == 503 and "started empty" in why
    settle(trio)
