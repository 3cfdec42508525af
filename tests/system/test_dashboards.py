"""A real Prometheus answers its queries from `serve`, by remote read."""

import shutil
import time

import numpy as np
import pytest
from harness import PATIENCE_S, Cluster, eventually
from prometheus import START, START_S, prometheus_of
from python_package import freezeframe as ff
from served import PORT, Site, TlsSite
from usage import MS, SECOND, MakeCluster, nanos, record, save, write

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Prometheus")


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
            assert len(prometheus.steps(query, after_s, after_s, "290s")) == 1
            assert "unstable" in prometheus.refusal("query_range", query=query, start=after_s,
                                                    end=after_s + 290, step="290s")
    eventually(lambda: any(line.get("page") == "/api/v1/read" for line in site.log))
    eventually(lambda: any(line["who"] == "nora" and "sensor=secret" in selector["matchers"]
                           for line in site.log for selector in line.get("selectors", [])))


def test_a_query_that_needs_expired_records_is_refused(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    [old] = write(trio, record("a", 1))
    eventually(lambda: trio("at", old["stamp"], expect=None).returncode == 4, PATIENCE_S)
    trio("dataset", "set", "live", "--retention", "1d")
    [new] = write(trio, record("a", 2))
    old_s, new_s = nanos(old["stamp"]) // SECOND, nanos(new["stamp"]) // SECOND + 1
    trio("at", f"@{new_s * SECOND}", "--wait", "60s")
    with prometheus_of(trio, f"{Site(trio).url}api/v1/read?wait=50s&thinned=true") as prometheus:
        assert prometheus.at("last_over_time(v[1h])", new_s) == {"a": 2}
        assert prometheus.at("v", new_s) == {"a": 2}
        assert prometheus.steps("abs(v)", new_s, new_s, "1s") == {(new_s - START_S) * 1000: 2}
        assert "expired" in prometheus.refusal("query", query="min_over_time(v[1h])", time=new_s)
        for query in "v", "abs(v)":
            assert "expired" in prometheus.refusal("query_range", query=query, start=old_s,
                                                   end=new_s, step=f"{new_s - old_s}s")


def test_a_stall_refuses_a_query_whose_answer_could_change(trio: Cluster) -> None:
    trio("at", save(trio, "bus", 229), "--wait", "60s")
    with prometheus_of(trio, f"{Site(trio).url}api/v1/read") as prometheus:
        eventually(lambda: b"229" in prometheus.get("/api/v1/query?query=v")[1])
        with trio.paused(0), trio.paused(1):
            at_s = round(time.time() + 0.5, 3)
            for query in "min_over_time(v[1m])", "min_over_time((v - 1)[1m:1s])", "v":
                refusal = prometheus.refusal("query", query=query, time=at_s)
                assert "unstable" in refusal or "unavailable" in refusal


def test_a_query_has_just_the_series_that_it_selects(trio: Cluster) -> None:
    """Whatever the other sensors' classes and channels, and though one has no record."""
    trio("dataset", "set", "live", "--class", "scada", "--lateness", "1500ms")
    trio("sensors", "planned", "--add", "tripped")
    write(trio, {"sensor": "pmu", "values": {"hertz": 50.25}})
    write(trio, record("bus", 229), args=("--class", "scada"))
    trio("dataset", "set", "live", "--read-classes", "default")
    at_s = time.time_ns() // SECOND + 1
    trio("at", f"@{at_s * SECOND}", "--sensors", "bus", "--sensors", "pmu", "--wait", "60s")
    site = Site(trio)
    for derive in "", "&derive=deviation%3Dhertz-50":
        with prometheus_of(trio, f"{site.url}api/v1/read?wait=50s{derive}") as prometheus:
            assert prometheus.at('last_over_time(v{sensor="bus"}[1m])', at_s) == {"bus": 229}
            assert prometheus.at('{__name__=~"v|hertz|tripped"}', at_s) == {"bus": 229,
                                                                            "pmu": 50.25}
            assert prometheus.at("tripped", at_s) == {}
            assert prometheus.at("deviation", at_s) == ({"pmu": 0.25} if derive else {})


def test_fast_sensors_keep_their_peaks_and_fit_an_instant_query(trio: Cluster) -> None:
    trio("dataset", "create", "d", "--archive")
    channels = [f"c{n}" for n in range(40)]
    with ff.connect(trio.file, warn=False).writer(dataset="d") as writer:
        writer.declare("wave", {"va": "float32"}, rate=4000)
        writer.append_many("wave", {"va": np.array([1, 9, -9, 2] * 100, "f4")},
                           time=START + np.arange(1, 401) * 250_000)
        writer.declare("bay", dict.fromkeys(channels, "float32"), rate=1000)
        writer.append_many("bay", dict.fromkeys(channels, np.ones(300_000, "f4")),
                           time=START + np.arange(1, 300_001) * MS)
    trio("dataset", "finish", "d")
    with prometheus_of(trio, f"{Site(trio).url}api/v1/read?dataset=d") as prometheus:
        assert prometheus.at("max_over_time(va[1m])", START_S + 1) == {"wave": 9}
        assert prometheus.at("min_over_time(va[1m])", START_S + 1) == {"wave": -9}
        assert prometheus.at('sum by (sensor) ({sensor="bay"})', START_S + 300) == {"bay": 40}
        assert "thinned=true" in prometheus.refusal(
            "query_range", query='{sensor="bay"}', start=START_S, end=START_S + 300, step="10s")
