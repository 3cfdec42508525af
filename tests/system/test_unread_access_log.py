"""`serve` refuses what it cannot log, and does not hang, if nobody reads its standard error."""

import threading
from collections.abc import Callable
from typing import Any

from harness import Cluster, eventually
from served import TlsSite


class UnreadSite(TlsSite):
    def __init__(self, cluster: Cluster) -> None:
        self.is_read = threading.Event()
        super().__init__(cluster)

    def _keep(self, lines: Any) -> None:
        self.is_read.wait()
        super()._keep(lines)


def test_requests_are_refused_until_the_log_is_read(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1, tls=True)
    cluster("cert", "nora", "--role", "reader", "--out", cluster.dir / "certs/nora.pem")
    site = UnreadSite(cluster)
    eventually(lambda: b"cannot write its log" in site.ask("nora", "at", t="x" * 6000)[1])
    assert site.open("nora", "/healthz").status == 503
    site.is_read.set()
    eventually(lambda: site.open("nora", "/healthz").status == 200)  # With no read in between.
    eventually(lambda: site.ask("nora", "sensors")[0] == 200)
    eventually(lambda: "/v1/sensors" in [line.get("page") for line in list(site.log)])
