"""The tier gets over what an object store, or a proxy before it, may do."""

import contextlib
import http.client
import http.server
import os
import threading

import numpy as np
import pytest
from harness import eventually, private_host
from nodes import settle, start_nodes
from object_stores import Minio
from python_package import freezeframe
from test_tier_restore import restore
from tiers import Site, await_cut, await_eviction, fill, site
from usage import now, picture, save

__all__ = ["site"]


@pytest.mark.parametrize("extra", ["interim", "repeated"])
def test_one_answer_too_many_is_not_taken_for_the_next(site: Site, extra: str) -> None:
    store = site.own(Minio(site.path / "store"))

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def relay(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            with contextlib.closing(http.client.HTTPConnection(store.host, store.PORT)) as server:
                server.request(self.command, self.path, body, dict(self.headers))
                answer = server.getresponse()
                body = answer.read()
            head = f"HTTP/1.1 {answer.status} X\r\ncontent-length: {len(body)}\r\n\r\n"
            reply = head.encode() + body
            first = reply if extra == "repeated" else b"HTTP/1.1 100 Continue\r\n\r\n"
            self.wfile.write(first + reply if self.command == "PUT" else reply)

        do_GET = do_PUT = do_DELETE = relay

    with http.server.ThreadingHTTPServer((host := private_host(), 9000), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            store.env["AWS_ENDPOINT_URL"] = f"http://{host}:9000"
            cluster = site.tiered(store)
            await_cut(cluster, store, stamp := save(cluster, "relay"))
            restore(cluster, store, "--dataset", "live", "--as", "copy")
            assert picture(cluster, stamp, "--dataset", "copy") == picture(cluster, stamp)
        finally:
            proxy.shutdown()


def test_an_object_that_is_damaged_on_the_servers_disk_is_mended(site: Site) -> None:
    store = site.own(Minio(site.path / "store"))
    cluster = site.tiered(store, local="forever")
    with freezeframe.connect(cluster.file).writer() as writer:
        writer.declare(["wave"], {"noise": "V4096"})
        for step in range(56):
            writer.append_many("wave", {"noise": np.frombuffer(os.urandom(1 << 20), "V4096")})
            writer.flush()
            if step == 0:
                early = now()
    before = picture(cluster, early)
    await_cut(cluster, store, now())
    blocks = store.folder.glob("data/history/*/*/group-0/history/*/*/*/*/part.1")
    with min(blocks).open("r+b") as part:
        part.seek(1000)
        part.write(b"other bytes")
    cluster("dataset", "set", "live", "--local-retention", "0s", expect=None)
    await_eviction(cluster)
    assert picture(cluster, early) == before


def test_a_newcomer_joins_peers_that_started_while_the_tier_was_down(site: Site) -> None:
    cluster = site.tiered(store := site.own(Minio(site.path / "store")))
    fill(cluster)
    await_eviction(cluster)
    store.close()
    for node in 0, 1:
        cluster.kill(node)
        start_nodes(cluster, node)
        settle(cluster)
    cluster.wipe(2)
    start_nodes(cluster, 2)
    eventually(lambda: cluster("at", "now", "--channels", "v", "--replica", 2))
