"""Single links that are cut, while every node runs and the operator reaches them all."""

import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import PATIENCE_S, Cluster, eventually
from namespaces import dropping, own_network
from nodes import settle, status
from usage import now, record

MARK = 5000  # With a node's number, the group id that marks its packets.
CLIENT = 99


@pytest.fixture
def marked(tmp_path: Path) -> Iterator[Cluster]:
    """The directory and group 0 are on nodes 0 to 2, and group 1 on 3 to 5. Node 6 is spare."""
    if not shutil.which("nft"):
        pytest.skip("needs nftables")
    with own_network(), contextlib.closing(Cluster(tmp_path / "marked", spares=1)) as cluster:
        cluster.up()
        cluster("replace", "--after", "never")
        cluster.down()
        for node in cluster.nodes:
            cluster.spawn("node", "--id", node, "--dir", cluster.data_dir(node), group=MARK + node,
                          stderr=subprocess.DEVNULL)
        settle(cluster)
        eventually(lambda: status(cluster)["survives"] == "node")
        yield cluster


def cut(*links: tuple[int, int]) -> contextlib.AbstractContextManager[None]:
    return dropping(*(f"meta skgid {MARK + one} tcp dport {Cluster.PORT + other}"
                      for link in links for one, other in (link, link[::-1])))


def test_a_replica_that_is_cut_off_does_not_count_and_is_replaced(marked: Cluster) -> None:
    with cut((5, 3)):
        eventually(lambda: status(marked)["survives"] == "nothing", 20)
        eventually(lambda: "node 5 does not hear node 3" in str(status(marked)["warnings"]))
    with cut((5, 3), (5, 4)):
        with marked.paused(3):
            eventually(lambda: "nodes 4 and 5 cannot reach" in str(status(marked)["held_by"]))
        marked("replace", "--after", "3s")

        def is_replaced() -> bool:
            found = status(marked)
            assert found["groups"][1]["members"] == [3, 4, 6], json.dumps(found)
            return True

        eventually(is_replaced)


def test_the_directorys_nodes_do_not_depose_each_other_for_ever(marked: Cluster) -> None:
    def is_steady() -> bool:
        before = status(marked)["directory"]["term"]
        time.sleep(3)
        return bool(status(marked)["directory"]["term"] == before)

    for link in (0, 1), (1, 2), (2, 0):
        with cut(link):
            eventually(is_steady, 20)


def test_a_client_that_is_cut_off_from_one_node_registers_a_sensor(marked: Cluster) -> None:
    for node in range(3):  # One of them is the directory's writer.
        with cut((CLIENT, node)):
            script = marked.spawn("write", "--wait", "30s", group=MARK + CLIENT)
            line = json.dumps(record(f"relay-{node}")) + "\n"
            assert '"saved"' in script.communicate(line, PATIENCE_S)[0]


def test_a_hold_reaches_a_group_that_one_node_is_cut_off_from(marked: Cluster) -> None:
    for node in range(3):
        with cut((node, 3), (node, 4), (node, 5)):
            marked("hold", "add", now(), now(), "--why", "a fault")
