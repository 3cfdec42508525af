"""A tier's mount that hangs is an outage like any other."""

import os
import signal

from harness import eventually
from tiers import Site, await_cut, site, troubles
from usage import now

__all__ = ["site"]


def test_a_node_stops_and_the_others_go_on_afterwards(site: Site) -> None:
    cluster = site.tiered(store := site.folder())
    await_cut(cluster, store, now())
    [manifests] = store.path.glob("*/group-0/manifests")
    os.mkfifo(newest := manifests / ("0" * 16))  # Whoever opens it waits for ever.
    eventually(lambda: "does not answer" in troubles(cluster))
    cluster.kill(2, signal.SIGTERM)
    assert "node_stopped" in cluster.log(2)
    newest.unlink()
    await_cut(cluster, store, now())
