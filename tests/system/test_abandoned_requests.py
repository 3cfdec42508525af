"""A client that has gone frees its place."""

import socket

from harness import Cluster, eventually
from served import PORT, Site
from usage import now, save

PLACES = 256


def test_reads_whose_clients_have_gone_keep_nobody_out(trio: Cluster) -> None:
    stamp = save(trio, "relay")
    site = Site(trio)
    site.get("at", t=stamp, wait="30s")
    request = f"GET /v1/at?t={now(300)}&wait=60s HTTP/1.1\r\n\r\n".encode()
    clients = [socket.create_connection((trio.host, PORT)) for _ in range(PLACES)]
    for client in clients:
        client.sendall(request)
    full = f"http_reads_in_progress {PLACES}".encode()
    eventually(lambda: full in site.request("/metrics")[1])
    site.get("at", 429, t=stamp)
    for client in clients:
        client.close()
    eventually(lambda: site.request(f"/v1/at?t={stamp}&wait=30s")[0] == 200, timeout=20)
