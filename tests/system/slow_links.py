"""Puts a cluster's nodes far from a client."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import Cluster

PORTS_APART = 50


def in_background(work: Callable[..., None], *args: object) -> None:
    def run() -> None:
        with contextlib.suppress(OSError):
            work(*args)

    threading.Thread(target=run, daemon=True).start()


class NarrowLink:
    """All connections share its width, and it counts their bytes."""

    def __init__(self, megabits: float) -> None:
        self.carried = 0
        self._bytes_per_s = megabits * 1e6 / 8
        self._free_at = 0.0
        self._lock = threading.Lock()

    def cross(self, size: int) -> None:
        with self._lock:
            self.carried += size
            self._free_at = max(self._free_at, time.monotonic()) + size / self._bytes_per_s
            until = self._free_at
        time.sleep(max(0, until - time.monotonic()))


def carry(source: socket.socket, sink: socket.socket, delay_s: float,
          is_cut: Callable[[], bool] = lambda: False, link: NarrowLink | None = None) -> None:
    held: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def deliver() -> None:
        while (piece := held.get())[1]:
            time.sleep(max(0, piece[0] - time.monotonic()))
            sink.sendall(piece[1])
        sink.shutdown(socket.SHUT_RDWR)

    in_background(deliver)
    try:
        while data := source.recv(1 << 13 if link else 1 << 16):
            if link:
                link.cross(len(data))
            if not is_cut():
                held.put((time.monotonic() + delay_s, data))
    finally:
        held.put((0, b""))


@contextlib.contextmanager
def from_afar(cluster: Cluster, round_trip_s: float,
              is_cut: Callable[[], bool] = lambda: False,
              link: NarrowLink | None = None) -> Iterator[Path]:
    """Gives a cluster file whose addresses lead to the nodes by such links.

    Whatever is sent while they are cut is lost.
    """

    def serve(listener: socket.socket, node: int) -> None:
        while True:
            near = stack.enter_context(listener.accept()[0])
            far = stack.enter_context(socket.create_connection(cluster.address(node)))
            time.sleep(round_trip_s)  # For the handshake.
            for one, other in (near, far), (far, near):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                in_background(carry, one, other, round_trip_s / 2, is_cut, link)

    text = cluster.file.read_text()
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            host, port = cluster.address(node)
            listener = stack.enter_context(socket.create_server((host, port + PORTS_APART)))
            in_background(serve, listener, node)
            text = text.replace(f"{host}:{port}", f"{host}:{port + PORTS_APART}")
        file = cluster.dir / "far.toml"
        file.write_text(text)
        yield file
