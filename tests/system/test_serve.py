"""`serve`: its pages and its connections."""

import contextlib
import http.client
import json
import resource
import socket
import ssl
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from harness import PATIENCE_S, Cluster, eventually, private_host
from python_package import freezeframe as ff
from served import PORT, Site, write_some


@pytest.fixture
def site(cluster: Cluster) -> Site:
    return Site(cluster)


def test_pages_give_the_bytes_that_the_commands_give(site: Site) -> None:
    def command(*args: object) -> bytes:
        return bytes(site.cluster.run(*args, "--wait", "60s", text=False).stdout)

    end = write_some(site.cluster)
    site.cluster.run("write", expect=9, input=json.dumps(
        {"sensor": "south/meter", "time": "2020-01-01T00:00:00Z", "values": {"amps": 1}}))
    for form in ("json", "csv", "raw"):
        assert command("at", end, "--format", form) == site.get("at", t=end, format=form)
    for form in ("json", "csv"):
        assert site.get("range", t0="@0", t1=end, format=form) == command(
            "range", "@0", end, "--format", form)
        assert site.get("summary", t0="@0", t1=end, points=3, format=form) == command(
            "summary", "@0", end, "--points", 3, "--format", form)
        assert site.get("digest", t=end, format=form) == command("digest", end, "--format", form)
        assert site.get("verify", t=end, format=form, wait="60s") == command(
            "verify", end, "--format", form)
        late = site.get("late", format=form)
        assert b"2020-01-01" in late and late == command("late", "@0", end, "--format", form)
    assert json.loads(site.get("verify", 409, t=end, digest="0" * 32))["error"] == "mismatch"
    chosen = json.loads(site.get("at", t=end, sensors=["north/relay 7", "s*"], replica=2))
    assert sorted(each["sensor"] for each in chosen["records"]) == ["north/relay 7", "south/meter"]
    assert json.loads(site.get("status")).keys() == site.cluster.json("status", "--json").keys()
    site.cluster.run("sensors", "south/meter", "--rename", "renamed")
    eventually(lambda: b'"renamed"' in site.get("at", t=end, current_names=1))
    assert site.request("/healthz") == (200, b"ok\n")
    assert b"freezeframe_http_requests_total" in site.request("/metrics")[1]


def test_the_catalogue_has_channels_units_tags_and_the_span(site: Site) -> None:
    assert json.loads(site.get("sensors"))["first"] is None
    store = ff.connect(site.cluster.file)
    with store.writer() as writer:
        writer.declare([f"bus-{n}" for n in range(5)], {"v": "float32"}, rate=50, units={"v": "kV"},
                       tags={"site": "north"})
        first = writer.append("bus-3", {"v": 230}).stamp
        last = writer.append("bus-1", {"v": 231}).stamp
    store.at(last, wait="60s")
    page = json.loads(site.get("sensors", tag="site=north", offset=1, limit=2))
    assert (page["first"], page["last"], page["matching"]) == (f"{first}Z", f"{last}Z", 5)
    assert [each["name"] for each in page["sensors"]] == ["bus-1", "bus-2"]
    listed = site.cluster.json("sensors", "bus-1", "--json")["sensors"][0]
    in_python = store.sensors("bus-1")[0]
    for key in ("name", "rate", "tags", "channels"):
        assert page["sensors"][0][key] == listed[key] == in_python.entry[key]
    assert in_python.channels == [("v", "float32", "kV")] and in_python.tags == {"site": "north"}
    assert store.extent()[:2] == (first, last)
    assert site.cluster.json("extent", "--json")["first"] == f"{first}Z"


def test_the_first_instant_follows_retention_and_holds(site: Site) -> None:
    def first() -> Any:
        return json.loads(site.get("extent"))["first"]

    store = ff.connect(site.cluster.file)
    with store.writer() as writer:
        old = writer.append("relay", {"n": 0}).stamp
        store.at(int(old.astype(int)) + 300 * 10**6, wait="60s")  # A hold keeps 250 ms more.
        held, _ = (writer.append("relay", {"n": n}).stamp for n in (1, 2))
        assert eventually(first) == f"{old}Z"
        site.cluster.run("hold", "add", f"@{held.astype(int) - 1}", f"{held}Z", "--why", "a fault")
        site.cluster.run("dataset", "set", "live", "--retention", "2s", "--yes")
        eventually(lambda: first() == f"{held}Z")
        site.cluster.run("hold", "drop", "1")
        eventually(lambda: first() is None)
        assert eventually(lambda: writer.append("relay", {"n": 4}) and first()) > f"{held}Z"


def test_a_dataset_that_is_dropped_and_made_again_is_read_afresh(site: Site) -> None:
    store, file = ff.connect(site.cluster.file), site.cluster.dir / "event.csv"
    for year, page in ((2020, "sensors"), (2021, "sensors"), (2022, "extent")):
        file.write_text(f"time,year\n{year}-01-01T00:00:00Z,{year}\n")
        site.cluster.run("import", file, "--dataset", "event")
        assert json.loads(site.get(page, dataset="event"))["first"].startswith(str(year))
        assert list(store.at("2023-01-01T00:00:00Z", dataset="event")["year"]) == [year]
        site.cluster.run("dataset", "drop", "event", "--yes")
    site.get("at", 404, t="stable", dataset="event")


def test_refusals_have_a_status_a_name_and_no_data(site: Site) -> None:
    cases: list[tuple[int, str, str, dict[str, Any]]] = [
        (409, "unstable", "at", {"t": "now+1h", "wait": "0"}),
        (409, "unstable", "range", {"t0": "now", "t1": "now+1h", "wait": "0"}),
        (400, "usage", "at", {}),
        (400, "usage", "at", {"t": "teatime"}),
        (400, "usage", "at", {"t": "now", "sensor": "misspelt"}),
        (400, "usage", "at", {"t": ["now", "now-1s"]}),
        (400, "usage", "at", {"t": "now", "replica": 3}),
        (400, "usage", "summary", {"t0": "@0", "t1": "now", "points": "many"}),
        (400, "usage", "summary", {"t0": "@0", "t1": "now", "points": 0}),
        (404, "not_found", "at", {"t": "now", "dataset": b"\xff"}),
        (404, "not_found", "elsewhere", {}),
    ]
    for code, name, page, query in cases:
        refusal = json.loads(site.get(page, code, **query))
        assert refusal["error"] == name and refusal.keys() == {"error", "message"}, query
    assert site.request("/v1/at?t=now", "DELETE")[0] == 405
    assert site.request("/v1/status", Host="rebound.example")[0] == 403
    site.cluster.down()
    eventually(lambda: site.request("/healthz")[0] == 503)


def test_healthz_names_the_group_that_is_down(site: Site) -> None:
    site.cluster.kill(3)
    assert site.request("/healthz")[0] == 200
    site.cluster.kill(4)
    site.cluster.kill(5)
    eventually(lambda: b"group 1 waits for nodes 3, 4 and 5" in site.request("/healthz")[1])
    assert site.request("/healthz")[0] == 503
    site.cluster.up()
    eventually(lambda: site.request("/healthz")[0] == 200)


def test_garbage_is_refused(site: Site) -> None:
    address = site.cluster.host, PORT
    for garbage in (b"\x00\xff" * 50, b"GET /%zz HTTP/1.1\r\n\r\n", b"GET /" + b"a" * 90_000):
        with socket.create_connection(address, PATIENCE_S) as client:
            client.sendall(garbage)
            assert client.recv(12) == b"HTTP/1.1 400"
    site.get("status")


@pytest.mark.parametrize("descriptors", [4096, 512])
def test_idle_connections_hold_no_thread_and_shut_nobody_out(
        cluster: Cluster, descriptors: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = Site(cluster)
    resource.prlimit(site.process.pid, resource.RLIMIT_NOFILE, (descriptors, descriptors))
    with contextlib.ExitStack() as stack:
        idle = [stack.enter_context(socket.create_connection((cluster.host, PORT), PATIENCE_S))
                for _ in range(1000)]
        idle[-1].sendall(b"GET /healthz HTT")
        assert site.request("/healthz")[0] == 200
        assert len(list(Path(f"/proc/{site.process.pid}/task").iterdir())) < 20
        # It answered without waiting for them to time out, or else it closed the oldest.
        waiting = idle[0 if descriptors > 2000 else -2]
        waiting.sendall(b"GET /healthz HTTP/1.1\r\n\r\n")
        assert waiting.recv(12) == b"HTTP/1.1 200"
        assert descriptors > 2000 or idle[0].recv(1) == b""


def test_one_connection_serves_many_requests(site: Site) -> None:
    end = write_many(site.cluster)
    connection = http.client.HTTPConnection(site.cluster.host, PORT, timeout=PATIENCE_S)
    connection.connect()
    first = connection.sock
    for method, target, status in [
            ("GET", f"/v1/at?t={end}&wait=60s", 200), ("GET", "/v1/at", 400), ("HEAD", "/", 200),
            ("GET", f"/v1/range?t0=@0&t1={end}", 200), ("HEAD", f"/v1/range?t0=@0&t1={end}", 200),
            ("DELETE", "/", 405), ("GET", "/healthz", 200)]:
        connection.request(method, target)
        response = connection.getresponse()
        assert (response.status, bool(response.read())) == (status, method != "HEAD")
        assert connection.sock is first


def write_many(cluster: Cluster) -> str:
    """Enough for an answer to be sent in pieces."""
    line = json.dumps({"sensor": "s" * 200, "values": {"amps": 1}}) + "\n"
    answers = cluster.run("write", input=line * 20_000).stdout.splitlines()
    return str(json.loads(answers[-1])["stamp"])


def test_http_1_0_gets_streams(site: Site) -> None:
    end = write_many(site.cluster)
    whole = site.get("range", t0="@0", t1=end, wait="60s")
    assert whole.count(b"\n") == 20_000
    assert site.open(f"/v1/range?t0=@0&t1={end}", "1.0").read() == whole


def test_with_tls_it_needs_a_certificate_that_is_not_revoked(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1, tls=True)
    Site(cluster)
    context = ssl.create_default_context(cafile=cluster.dir / "certs" / "ca.pem")
    context.check_hostname = False

    def ask() -> int:
        connection = http.client.HTTPSConnection(cluster.host, PORT, context=context)
        connection.request("GET", "/v1/at?t=stable")
        return connection.getresponse().status

    with pytest.raises(OSError):
        ask()
    context.load_cert_chain(cluster.dir / "certs" / "reader.pem")
    assert ask() == 200
    cluster.run("cert", "alice", "--role", "reader", "--out", str(cluster.dir / "alice.pem"))
    context.load_cert_chain(cluster.dir / "alice.pem")
    assert ask() == 200
    cluster.file.write_text('revoked = ["alice"]\n' + cluster.file.read_text())
    eventually(lambda: ask() == 403)


def test_the_https_address_that_it_prints_verifies(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1, tls=True)
    context = ssl.create_default_context(cafile=cluster.dir / "certs" / "ca.pem")
    context.load_cert_chain(cluster.dir / "certs" / "reader.pem")

    def greeting(host: str, **env: str) -> str:
        with socket.create_server((host, 0)) as probe:
            port = probe.getsockname()[1]
        process = cluster.spawn("serve", "--listen", f"{host}:{port}", env=cluster.env | env)
        assert process.stderr
        return str(process.stderr.readline())

    def verifies(line: str) -> bool:
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        return bool(opener.open(line.split()[-1] + "healthz").read() == b"ok\n")

    assert verifies(greeting("127.0.0.1"))
    other = private_host()
    remedy = greeting(other)
    assert "https://" not in remedy and f"--host {other}" in remedy
    own = str(cluster.dir / "console.pem")
    cluster.run("cert", "console", "--role", "reader", "--host", other, "--out", own)
    assert verifies(greeting(other, FREEZEFRAME_CERT=own))
