"""A restore gives no files to a node whose release could not start from them."""

import contextlib
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster
from slow_links import PORTS_APART, carry, in_background
from usage import MakeCluster, records_stored, save

FRAME_HEAD_SIZE = 5


@contextlib.contextmanager
def seeming_old(cluster: Cluster, node: int, old: str) -> Iterator[Path]:
    """Gives a cluster file by which that node says that it runs the `old` release."""
    release = cluster("--version").stdout.strip().encode()
    host, port = cluster.address(node)

    def reword(far: socket.socket, near: socket.socket) -> None:
        with far.makefile("rb") as frames:
            while head := frames.read(FRAME_HEAD_SIZE):
                payload = frames.read(int.from_bytes(head[1:], "little"))
                near.sendall(head + payload.replace(release, old.encode().ljust(len(release))))

    def serve(listener: socket.socket) -> None:
        while True:
            near = stack.enter_context(listener.accept()[0])
            far = stack.enter_context(socket.create_connection((host, port)))
            in_background(carry, near, far, 0)
            in_background(reword, far, near)

    with contextlib.ExitStack() as stack:
        in_background(serve, stack.enter_context(socket.create_server((host, port + PORTS_APART))))
        file = cluster.dir / "old.toml"
        file.write_text(
            cluster.file.read_text().replace(f"{host}:{port}", f"{host}:{port + PORTS_APART}"))
        yield file


@pytest.mark.parametrize("old", ["0.7.0", "0.8.0", "0.10.0"])
def test_a_restore_refuses_an_old_node_and_changes_nothing(
        old: str, trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    save(trio, "bus")
    trio("backup", "--to", vault := tmp_path / "vault")
    new = make_cluster(groups=1)
    with seeming_old(new, 1, old) as file:
        refused = new("restore", "--from", vault, "--cluster", file, expect=8)
    assert f"node 1 runs {old}" in refused.stderr
    assert records_stored(new, save(new, "other")) == 1
