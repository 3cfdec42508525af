"""Every way of reading a picture names the rows that a lost span may have left out of date."""

import signal

from harness import Cluster, eventually
from nodes import kill_nodes, start_nodes
from python_package import freezeframe as ff
from served import Site
from test_forced_recovery import recover
from test_notices import warnings_of
from usage import MS, MakeCluster, nanos, place, save, shifted

HEADER = "Freezeframe-Sensors-Out-Of-Date"
NOTICE = "1 sensor last reported before a lost span ended, and may be out of date: breaker"


def lose_a_trip(cluster: Cluster) -> str:
    """Gives the end of the lost span."""
    place(cluster, "breaker", 1)
    for _ in range(2):
        save(cluster, "breaker", 0)
        cluster("verify", "now")
    cluster.kill(5, signal.SIGTERM)
    save(cluster, "breaker", 1)
    kill_nodes(cluster, 3, 4)
    start_nodes(cluster, 5)
    eventually(lambda: "may lose every instant" in cluster("recover", expect=None).stderr)
    [(_, through)] = recover(cluster)
    eventually(lambda: cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])
    return through


def test_series_and_http_name_them_until_they_report(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2)
    through = lose_a_trip(cluster)
    store, site = ff.connect(cluster.file), Site(cluster)

    def noticed_after(start: str) -> list[bool]:
        end = shifted(start, 200 * MS)
        cluster("at", end, "--wait", "60s")
        return [
            NOTICE in cluster("range", start, end, "--every", "100ms").stderr,
            NOTICE in cluster("watch", "--rate", 10, "--count", 1).stderr,
            site.headers("at", t=end)[HEADER] == "1",
            site.headers("range", t0=start, t1=end, every="100ms")[HEADER] == "1",
            NOTICE in warnings_of(lambda: store.range(nanos(start), nanos(end), every="100ms")),
            NOTICE in warnings_of(lambda: next(store.subscribe(10, after=nanos(start))))]

    assert noticed_after(shifted(through, MS)) == [True] * 6
    assert noticed_after(save(cluster, "breaker", 1)) == [False] * 6
