"""A real Prometheus answers its queries from `serve`, by remote read."""

import contextlib
import http.client
import json
import shutil
import subprocess
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

import pytest
from harness import PATIENCE_S, Cluster, eventually
from python_package import freezeframe as ff
from served import PORT, Site, TlsSite
from usage import MS, SECOND, MakeCluster, nanos, record, write

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Prometheus")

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


def test_queries_have_the_stored_values(trio: Cluster) -> None:
    trio("dataset", "create", "d", "--archive")
    trio("sensors", "pmu", "--dataset", "d", "--add", "VA.mag,v", "--rate", 10, "--tag", "kv=400",
         "--tag", "bay-id=7")
    stored = {n * 100: n + 0.5 for n in range(1, 100) if not 40 <= n < 60}
    bad = {2000, 2100}
    answers = write(trio, *({"sensor": "pmu", "values": {"VA.mag": value, "v": 0},
                             "time": f"@{START + at * MS - 300_000}",
                             "flags": ["bad_data"] * (at in bad)} for at, value in stored.items()),
                    args=("--dataset", "d"))
    assert {each["status"] for each in answers} == {"saved"}
    with ff.connect(trio.file, warn=False).writer(dataset="d") as writer:
        writer.declare("breaker", {"open": "bool", "mode": "U8"})
        writer.append("breaker", {"open": True, "mode": "auto"}, time=START)
    trio("dataset", "finish", "d")

    def shown(instants: range) -> dict[int, float]:
        latest = {now: max((at for at in stored if at <= now), default=-999) for now in instants}
        return {now: stored[at] for now, at in latest.items() if now - at < 150 and at not in bad}

    site = Site(trio)
    with prometheus_of(trio, f"{site.url}api/v1/read?dataset=d&thinned=true") as prometheus:
        # The first is thinned, and the second has every record.
        for query in ('VA:mag{kv="400"}', 'abs({__name__=~"VA.*", sensor!~"p|mu"})'):
            for first, step in ((0, 1000), (125, 375), (3875, 1)):
                last = first + min(step * 1000, 11_000)
                assert prometheus.steps(query, START_S + first / 1000, START_S + last / 1000,
                                        f"{step}ms") == shown(range(first, last + 1, step))
        good = [value for at, value in stored.items() if at not in bad]
        assert prometheus.steps("sum_over_time(VA:mag[1m])", START_S + 20, START_S + 40,
                                "20s") == {20_000: sum(good), 40_000: sum(good)}
        assert prometheus.at("VA:mag", START_S + 3) == {"pmu": 30.5}
        assert prometheus.at("VA:mag", START_S + 5) == {}
        assert prometheus.at("open", START_S + 86_400) == {"breaker": 1}
        assert prometheus.at("mode", START_S) == prometheus.at('v{kv=""}', START_S + 3) == {}
        assert prometheus.ask("series", **{"match[]": "VA:mag"}) == [
            {"__name__": "VA:mag", "_tag_bay_2did": "7", "kv": "400", "sensor": "pmu"}]
    with prometheus_of(trio, f"{site.url}api/v1/read?dataset=d") as prometheus:
        assert prometheus.steps("VA:mag", START_S, START_S + 11, "1s") == shown(
            range(0, 11_001, 1000))
        # Its request looks like a plain selector's, and thinning would miss the peak at 9.9 s.
        assert prometheus.steps("max_over_time((VA:mag - 1)[20s:100ms])", START_S + 10,
                                START_S + 15, "5s") == {10_000: 98.5, 15_000: 98.5}
    assert site.request("/api/v1/read")[0] == 405
    assert site.request("/api/v1/read", "POST")[0] == 400


def test_a_guest_sees_only_the_final_values_of_its_sensors(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)
    cluster("cert", "nora", "--role", "reader", "--sensors", "tie/*")
    cluster("sensors", "tie/a", "--add", "v", "--tag", "host=secret")
    answers = write(cluster, record("tie/a", 1), record("secret", 2))
    assert [each["status"] for each in answers] == ["saved"] * 2
    after_s = max(nanos(each["stamp"]) for each in answers) // SECOND + 1
    site, certs = TlsSite(cluster), cluster.dir / "certs"
    tls = {"ca_file": str(certs / "ca.pem"), "cert_file": str(certs / "nora.pem"),
           "key_file": str(certs / "nora.pem")}
    with prometheus_of(cluster, f"https://{cluster.host}:{PORT}/api/v1/read?wait=50s&thinned=true",
                       tls_config=tls) as prometheus:
        cluster("at", f"@{after_s * SECOND}", "--wait", "60s")
        assert prometheus.at("v", after_s) == {"tie/a": 1}
        assert prometheus.at('v{sensor="secret"}', after_s) == {}
        assert prometheus.at('v{host="secret"}', after_s) == {}
        assert prometheus.ask("series", **{"match[]": "v"}) == [
            {"__name__": "v", "sensor": "tie/a"}]
        for query in ("v", "abs(v)"):
            assert len(prometheus.steps(query, after_s, after_s + 290, "290s")) == 1
    eventually(lambda: any(line.get("page") == "/api/v1/read" for line in site.log))


def test_what_has_expired_has_no_value(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    [old] = write(trio, record("a", 1))
    eventually(lambda: trio("at", old["stamp"], expect=None).returncode == 4, PATIENCE_S)
    trio("dataset", "set", "live", "--retention", "1d")
    [new] = write(trio, record("a", 2))
    old_s, new_s = nanos(old["stamp"]) // SECOND, nanos(new["stamp"]) // SECOND + 1
    trio("at", f"@{new_s * SECOND}", "--wait", "60s")
    with prometheus_of(trio, f"{Site(trio).url}api/v1/read?wait=50s&thinned=true") as prometheus:
        assert prometheus.at("last_over_time(v[1h])", new_s) == {"a": 2}
        assert prometheus.steps("v", old_s, new_s, f"{new_s - old_s}s") == {
            (new_s - START_S) * 1000: 2}
