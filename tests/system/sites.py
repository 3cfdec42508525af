"""A cluster whose sites are joined by slow links."""

import contextlib
import socket
from collections.abc import Callable, Iterator, Mapping

from harness import Cluster
from nodes import kill_nodes, settle, start_nodes, status
from slow_links import carry, in_background

RoundTrips = Mapping[str, float]  # In seconds, by the letters of two sites in order.
StartRelay = Callable[[Callable[[], None]], None]


class Sites:
    """Each site has a cluster file of its own, whose far addresses lead through relays."""

    def __init__(self, cluster: Cluster, round_trips: RoundTrips,
                 stack: contextlib.ExitStack, start_relay: StartRelay) -> None:
        self._cluster, self._stack, self._start_relay = cluster, stack, start_relay
        now = status(cluster)
        self.of_node = [node["rack"][0] for node in now["nodes"]]
        for site in set(self.of_node):
            text = cluster.file.read_text()
            for server in (*now["nodes"], *now["collectors"]):
                if (other := server["rack"][0]) != site:
                    pair = "".join(sorted(site + other))
                    relay = self._relay(server["address"], round_trips[pair])
                    text = text.replace(f'"{server["address"]}"', f'"{relay}"')
            (cluster.dir / f"{site}.toml").write_text(text)

    def env(self, site: str) -> dict[str, str]:
        return {**self._cluster.env, "FREEZEFRAME_CLUSTER": str(self._cluster.dir / f"{site}.toml")}

    def nodes(self, site: str) -> list[int]:
        return [node for node, each in enumerate(self.of_node) if each == site]

    def start(self, site: str) -> None:
        start_nodes(self._cluster, *self.nodes(site), env=self.env(site))

    def _relay(self, address: str, round_trip_s: float) -> str:
        host, port = address.split(":")
        listener = self._stack.enter_context(socket.create_server((host, 0)))

        def join(near: socket.socket) -> None:
            with near, socket.create_connection((host, int(port))) as far:
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                in_background(carry, far, near, round_trip_s / 2)
                carry(near, far, round_trip_s / 2)

        def serve() -> None:
            while True:
                in_background(join, listener.accept()[0])

        self._start_relay(serve)
        return f"{host}:{listener.getsockname()[1]}"


@contextlib.contextmanager
def far_apart(cluster: Cluster, round_trips: RoundTrips,
              start_relay: StartRelay = in_background) -> Iterator[Sites]:
    """Restarts the nodes. The first letter of a rack is its site."""
    with contextlib.ExitStack() as stack:
        sites = Sites(cluster, round_trips, stack, start_relay)
        for site in sorted(set(sites.of_node)):
            kill_nodes(cluster, *sites.nodes(site))
            sites.start(site)
            settle(cluster)
        yield sites
