"""A real Prometheus that reads from `serve`."""

import contextlib
import http.client
import json
import subprocess
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

from harness import PATIENCE_S, Cluster, eventually
from usage import SECOND

START_S = 1_700_000_000
START = START_S * SECOND
OWN_PORT = 7390


class Prometheus:
    def __init__(self, host: str) -> None:
        self.host = host

    def get(self, target: str) -> tuple[int, bytes]:
        with contextlib.closing(
                http.client.HTTPConnection(self.host, OWN_PORT, timeout=PATIENCE_S)) as connection:
            connection.request("GET", target)
            response = connection.getresponse()
            return response.status, response.read()

    def is_ready(self) -> bool:
        with contextlib.suppress(OSError):
            return self.get("/-/ready")[0] == 200
        return False

    def ask(self, page: str, **query: object) -> Any:
        answer = json.loads(self.get(f"/api/v1/{page}?{urlencode(query)}")[1])
        assert answer["status"] == "success" and "warnings" not in answer, answer
        return answer["data"]

    def refusal(self, page: str, **query: object) -> str:
        """Prometheus shows it as a warning, beside an empty answer."""
        answer = json.loads(self.get(f"/api/v1/{page}?{urlencode(query)}")[1])
        assert answer["data"]["result"] == [], answer
        return " ".join(answer["warnings"])

    def at(self, query: str, time_s: object) -> dict[str, float]:
        """By sensor."""
        return {each["metric"]["sensor"]: float(each["value"][1])
                for each in self.ask("query", query=query, time=time_s)["result"]}

    def steps(self, query: str, start_s: float, end_s: float, step: str) -> dict[int, float]:
        """The one series, by the milliseconds since START."""
        [series] = self.ask("query_range", query=query, start=start_s, end=end_s,
                            step=step)["result"]
        return {round((at - START_S) * 1000): float(value) for at, value in series["values"]}


@contextlib.contextmanager
def prometheus_of(cluster: Cluster, url: str, **settings: object) -> Iterator[Prometheus]:
    file = cluster.dir / "prometheus.yml"
    file.write_text(json.dumps({"remote_read": [{"url": url, "read_recent": True, **settings}]}))
    env = {name: value for name, value in cluster.env.items() if "proxy" not in name.lower()}
    with subprocess.Popen(["prometheus", f"--config.file={file}", "--log.level=warn",
                           f"--storage.tsdb.path={cluster.dir / 'prometheus'}",
                           f"--web.listen-address={cluster.host}:{OWN_PORT}"], env=env) as process:
        try:
            prometheus = Prometheus(cluster.host)
            eventually(prometheus.is_ready, PATIENCE_S)
            yield prometheus
        finally:
            process.kill()
