"""A running `serve`, and a few records for it to show."""

import contextlib
import http.client
import json
import socket
import ssl
import threading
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


class TlsSite:
    """With a writer's credential. `log` has the lines that it has logged so far."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        own = cluster.dir / "console.pem"
        cluster.run("cert", "console", "--role", "writer", "--host", cluster.host, "--out", own)
        site = Site(cluster, env=cluster.env | {"FREEZEFRAME_CERT": str(own)})
        self.process = site.process
        self.url = site.greeting.split()[-1]
        self.log: list[Any] = []
        threading.Thread(target=self._keep, args=[site.process.stderr], daemon=True).start()

    def _keep(self, lines: Any) -> None:
        with contextlib.suppress(ValueError):  # The harness has closed the pipe.
            for line in lines:
                self.log.append(json.loads(line))

    def connect(self, who: str) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.cluster.dir / "certs/ca.pem")
        context.load_cert_chain(self.cluster.dir / f"certs/{who}.pem")
        return http.client.HTTPSConnection(self.cluster.host, PORT, timeout=PATIENCE_S,
                                           context=context)

    def open(self, who: str, target: str, method: str = "GET") -> http.client.HTTPResponse:
        connection = self.connect(who)
        connection.request(method, target, headers={"Connection": "close"})
        return connection.getresponse()

    def ask(self, who: str, page: str, **query: object) -> tuple[int, bytes]:
        with self.open(who, f"/v1/{page}?{urlencode(query, doseq=True)}") as response:
            return response.status, response.read()


def write_some(cluster: Cluster) -> str:
    records = [{"sensor": name, "values": {"amps": n}}
               for n in range(50) for name in ("north/relay 7", "south/meter", MARKUP)]
    answers = cluster.run("write", input="\n".join(map(json.dumps, records))).stdout.splitlines()
    return str(max(json.loads(answer)["stamp"] for answer in answers))
