"""A running `serve`, and a few records for it to show."""

import http.client
import json
import socket
from typing import Any
from urllib.parse import urlencode

from harness import PATIENCE_S, Cluster

PORT = 7380
MARKUP = "<img src=x onerror=alert(1)>"


class Site:
    def __init__(self, cluster: Cluster, *args: str, **options: Any) -> None:
        self.cluster = cluster
        self.url = f"http://{cluster.host}:{PORT}/"
        self.process = cluster.spawn("serve", "--listen", f"{cluster.host}:{PORT}", *args,
                                     **options)
        assert self.process.stderr
        self.greeting = self.process.stderr.readline()
        assert f"{cluster.host}:{PORT}" in self.greeting, self.greeting

    def request(self, target: str, method: str = "GET", **headers: str) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.cluster.host, PORT, timeout=PATIENCE_S)
        connection.request(method, target, headers=headers)
        with connection.getresponse() as response:
            return response.status, response.read()

    def open(self, target: str, version: str = "1.1") -> http.client.HTTPResponse:
        """A stream, of which only the head has been read."""
        with socket.create_connection((self.cluster.host, PORT), PATIENCE_S) as client:
            client.sendall(f"GET {target} HTTP/{version}\r\n\r\n".encode())
            response = http.client.HTTPResponse(client)
        response.begin()
        assert response.status == 200, response.read()
        assert response.chunked == (version == "1.1") and response.length is None
        return response

    def headers(self, page: str, **query: object) -> http.client.HTTPMessage:
        connection = http.client.HTTPConnection(self.cluster.host, PORT, timeout=PATIENCE_S)
        connection.request("GET", f"/v1/{page}?{urlencode(query, doseq=True)}")
        with connection.getresponse() as response:
            assert response.status == 200, response.read()
            return response.headers

    def get(self, page: str, expect: int = 200, **query: object) -> bytes:
        code, body = self.request(f"/v1/{page}?{urlencode(query, doseq=True)}")
        assert code == expect, body
        return body


def write_some(cluster: Cluster) -> str:
    records = [{"sensor": name, "values": {"amps": n}}
               for n in range(50) for name in ("north/relay 7", "south/meter", MARKUP)]
    answers = cluster.run("write", input="\n".join(map(json.dumps, records))).stdout.splitlines()
    return str(max(json.loads(answer)["stamp"] for answer in answers))
