"""Credentials for some sensors only."""

import contextlib
import http.client
import json
import re
import socket
import ssl

import pytest
from harness import PATIENCE_S, eventually
from served import TlsSite
from usage import MakeCluster, import_text, record, save, write

OLD = "2020-01-01T00:00:00Z"


@pytest.fixture
def site(make_cluster: MakeCluster) -> TlsSite:
    """The guest `nora` may read two sensors. All that she may not see is called secret."""
    cluster = make_cluster(groups=1, tls=True)
    cluster("cert", "nora", "--role", "reader", "--sensors", "tie/*", "--sensors", "ü, v")
    cluster("sensors", "secret-1", "--add", "v,secret_channel", "--tag", "secret=yes")
    secret = {"sensor": "secret-1", "values": {"v": 777, "secret_channel": 1}}
    write(cluster, secret, {**secret, "time": OLD})
    write(cluster, record("tie/a", 1), record("ü, v", 2), record("tie/a", 3, time=OLD))
    write(cluster, secret)
    import_text(cluster, "secret-2.csv", f"time,v\n{OLD},1\n", "--dataset", "secret-archive")
    return TlsSite(cluster)


def test_each_page_gives_a_guest_just_its_sensors_or_nothing(site: TlsSite) -> None:
    end = site.cluster.json("at", "now", "--json", "--wait", "60s")["at"]
    span = {"t0": "@1", "t1": end, "wait": "60s"}
    reads: list[tuple[str, dict[str, object]]] = [
        ("at", {"t": end}), ("at", {"t": end, "format": "raw"}), ("late", {"all": 1}),
        ("range", {**span, "with_late": 1}), ("range", {**span, "format": "csv"}),
        ("range", {**span, "format": "arrow", "long": 1}), ("summary", {**span}),
        ("summary", {**span, "every": "3650d"}), ("gaps", {**span}), ("export", {**span}),
        ("range", {**span, "derive": 'x = of("tie/a", v)'}), ("events", {**span, "where": "* > 0"}),
        ("events", {**span, "where": "abs(v) > 0", "rank": 1}),
        ("watch", {"rate": 1000, "from": end, "count": 1})]
    for page, query in reads:
        answer = site.ask("nora", page, **query)
        assert answer == site.ask("reader", page, sensors=["tie/a", "ü, v"], **query), page
        assert answer[0] == 200 and b"secret" not in answer[1], answer

    listing = json.loads(site.ask("nora", "sensors", sensors="*")[1])
    assert ([each["name"] for each in listing["sensors"]], listing["matching"]) == (
        ["tie/a", "ü, v"], 2)
    stamps = [json.loads(row)["stamp"] for row in site.ask("nora", "range", **span)[1].splitlines()]
    extent = json.loads(site.ask("nora", "extent")[1])
    assert [extent["first"], extent["last"]] == stamps
    status = json.loads(site.ask("nora", "status")[1])
    assert status == {"dataset": "live", "datasets": ["live"], "now": status["now"],
                      "archive": False, "only_sensors": ["tie/*", "ü, v"]}

    # So a page that is added later is tried too.
    tried = {"sensors", "extent", "status", *(page for page, _ in reads)}
    tried.add("/api/v1/read")  # By test_dashboards.py, since it needs a Prometheus.
    others = [page for page in re.findall(r", (/[\w/]+)", site.ask("nora", "nothing")[1].decode())
              if page.removeprefix("/v1/") not in tried]
    assert "/v1/digest" in others
    for page, method in [*((page, "GET") for page in others), ("/v1/write", "POST")]:
        with site.open("nora", page, method) as response:
            assert response.status == 403, page


def test_a_guest_cannot_tell_what_is_hidden_from_what_does_not_exist(site: TlsSite) -> None:
    span = {"t0": "@1", "t1": "stable", "wait": "60s"}
    site.cluster("dataset", "set", "live", "--class", "secret", "--lateness", "5ms")
    assert site.ask("nora", "at", **{"t": "stable", "class": "default"})[0] == 200
    for page, name, text in (
            ("range", "sensors", "secret-1"), ("range", "sensors", "secret*"),
            ("range", "class", "secret"), ("extent", "class", "secret"),
            ("sensors", "class", "secret"),
            ("range", "tag", "secret=yes"), ("range", "channels", "secret_channel"),
            ("range", "dataset", "secret-archive"), ("range", "derive", "x = secret_channel"),
            ("range", "derive", 'x = of("secret-1", v)'),
            ("summary", "derive", 'x = of("secret-1", none)'),
            ("events", "where", 'of("secret-1", v) > 0'), ("events", "where", "secret_* > 0"),
            ("status", "dataset", "secret-archive"), ("extent", "dataset", "secret-archive"),
            ("sensors", "dataset", "secret-archive"),
            ("sensors", "derive", 'x = of("secret-1", v)')):
        more = span if page in ("range", "summary", "events") else {}
        # A full reader's plans for the same read must not serve her.
        site.ask("reader", page, **{name: text, **more})
        status, hidden = site.ask("nora", page, **{name: text, **more})
        absent = site.ask("nora", page, **{name: text.replace("secret", "absent"), **more})
        assert status == 404 and (status, hidden.replace(b"secret", b"absent")) == absent, text
    with site.open("nora", "/v1/range?t0=@1&t1=stable&wait=60s") as response:
        assert response.headers["Freezeframe-Sensors-With-Late-Records"] == "1"


def test_a_rename_takes_a_sensor_from_a_guest_even_in_a_stream(site: TlsSite) -> None:
    save(site.cluster, "tie/b")
    with site.open("nora", "/v1/watch?rate=50") as stream:
        seen = stream.readline()
        site.cluster("sensors", "tie/b", "--rename", "secret-3")
        with pytest.raises((OSError, http.client.HTTPException)):
            while b"secret" not in seen and (more := stream.read1()):
                seen += more
    assert b"tie/b" in seen
    assert site.ask("nora", "at", t="stable", sensors="tie/b")[0] == 404


def test_only_serve_takes_the_credential_and_it_logs_each_request(site: TlsSite) -> None:
    cluster, own = site.cluster, site.cluster.dir / "certs/nora.pem"
    refusal = cluster("at", "now", env={**cluster.env, "FREEZEFRAME_CERT": str(own)}, expect=6)
    assert "only with `serve`" in refusal.stderr
    context = ssl.create_default_context(cafile=cluster.dir / "certs/ca.pem")
    context.load_cert_chain(own)
    with context.wrap_socket(socket.create_connection((cluster.host, 7400), PATIENCE_S),
                             server_hostname=cluster.host) as node:
        node.sendall(bytes(64))
        eventually(lambda: "for some sensors" in cluster.log(0))

    [issued] = [each for each in cluster.json("cert", "--list", "--json")["credentials"]
                if each["name"] == "nora"]
    assert issued["sensors"] == ["tie/*", "ü, v"]
    for number in range(30):
        site.ask("nora", "at", t=f"@{number + 1}")
    eventually(lambda: [(line["who"], line["certificate"], line["page"], line["query"])
                        for line in list(site.log) if line["event"] == "request"]
               == [("nora", issued["serial"], "/v1/at", {"t": [f"@{n + 1}"]}) for n in range(30)])
    cluster("cert", "--revoke", own)
    eventually(lambda: site.ask("nora", "at", t="stable")[0] == 403)


def test_a_guest_that_holds_all_it_can_leaves_room_for_the_others(site: TlsSite) -> None:
    site.cluster("cert", "omar", "--role", "reader", "--sensors", "tie/*")
    start = site.cluster.json("at", "now-2s", "--json", "--wait", "60s")["at"]
    with contextlib.ExitStack() as held:
        codes = [held.enter_context(site.open("nora", f"/v1/watch?rate=1&from={start}")).status
                 for _ in range(256)]
        assert codes == [200] * 64 + [429] * 192
        for who in ("reader", "omar"):
            assert site.ask(who, "at", t="stable", wait="60s")[0] == 200
    eventually(lambda: site.ask("nora", "at", t="stable")[0] == 200)


def test_a_renewal_cannot_make_a_guest_a_reader_of_everything(site: TlsSite) -> None:
    renewal = "cert", "nora", "--role", "reader"
    assert "--sensors 'tie/*' --sensors 'ü, v'" in site.cluster.run(*renewal, expect=8).stderr
    assert b"secret" not in site.ask("nora", "sensors")[1]
    site.cluster(*renewal, "--sensors", "tie/*")
    site.cluster("cert", "--revoke", "nora")
    site.cluster(*renewal)
    assert b"secret" in site.ask("nora", "sensors")[1]
