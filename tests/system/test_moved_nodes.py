"""A node that is moved to another address is found there, whatever became of its old process."""

from harness import Cluster, eventually
from nodes import status
from usage import save


def move_node_2(cluster: Cluster) -> None:
    host, port = cluster.address(2)
    fresh = cluster.dir / "fresh.toml"
    fresh.write_text(cluster.file.read_text().replace(f"{host}:{port}", f"{host}:{port + 7}"))
    fresh.replace(cluster.file)


def test_it_rejoins_while_its_old_process_hangs(trio: Cluster) -> None:
    save(trio, "meter")
    with trio.paused(2):
        move_node_2(trio)
        with open(trio.dir / "node-moved.log", "w") as log:
            trio.spawn("node", "--id", 2, "--dir", trio.dir / "moved", stdout=log, stderr=log)
        eventually(lambda: status(trio)["survives"] == "node", 30)
