"""A right that is taken away is gone, even from a request that is open."""

import contextlib
import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pytest
from harness import eventually
from served import TlsSite
from usage import SECOND, MakeCluster, record, save, write

OLD = "2020-01-01T00:00:00Z"


def site_of(make_cluster: MakeCluster, groups: int) -> TlsSite:
    cluster = make_cluster(groups=groups, tls=True)
    cluster("cert", "nora", "--role", "reader", "--sensors", "tie/*")
    for name in "other", "tie/a":
        cluster("sensors", name, "--add", "v")
    save(cluster, "tie/a", 1)
    return TlsSite(cluster)


@pytest.fixture
def site(make_cluster: MakeCluster) -> TlsSite:
    return site_of(make_cluster, 1)


def outcome(link: http.client.HTTPSConnection) -> tuple[bool, bytes]:
    """Whether a whole answer of 200 came, and what there was of it."""
    try:
        response = link.getresponse()
        return response.status == 200, response.read()
    except http.client.IncompleteRead as cut:
        return False, cut.partial
    except (OSError, http.client.HTTPException):
        return False, b""


def requests_of(site: TlsSite, who: str, event: str = "request") -> int:
    return sum((line.get("who"), line["event"]) == (who, event) for line in list(site.log))


@pytest.mark.parametrize("change", [("cert", "--revoke", "nora"),
                                    ("sensors", "tie/a", "--rename", "secret")])
def test_no_waiting_read_outlasts_its_right(site: TlsSite, change: tuple[str, ...]) -> None:
    end = f"@{time.time_ns() + 12 * SECOND}"
    span: dict[str, Any] = {"t0": "@1", "t1": end, "wait": "60s"}
    late = {**span, "t1": "stable", "revision": end}
    reads: list[tuple[str, dict[str, Any]]] = [
        ("at", {"t": end, "wait": "60s"}), ("at", {"t": "stable", "revision": end, "wait": "60s"}),
        ("gaps", span), ("watch", {"rate": 10, "count": 1, "from": end}),
        *((page, query) for page in ("range", "summary", "export") for query in (span, late)),
        *(("events", {**query, "where": "v > 0"}) for query in (span, late)),
        ("events", {"follow": 1, "t0": end, "where": "v > 0"})]
    links = [site.connect("nora") for _ in reads]
    for link, (page, query) in zip(links, reads):
        link.request("GET", f"/v1/{page}?{urlencode(query)}")
    eventually(lambda: requests_of(site, "nora") == len(reads))
    site.cluster(*change)
    for link, read in zip(links, reads):
        is_whole, text = outcome(link)
        assert not is_whole and b"secret" not in text and b"tie/a" not in text, read


def test_an_open_upload_saves_nothing_once_it_is_revoked(site: TlsSite) -> None:
    site.cluster("cert", "carl", "--role", "writer")
    upload = site.connect("carl")
    upload.request("POST", "/v1/write", headers={"Transfer-Encoding": "chunked"})
    eventually(lambda: requests_of(site, "carl") == 1)
    site.cluster("cert", "--revoke", "carl")
    eventually(lambda: requests_of(site, "carl", "request_failed") == 1)
    line = json.dumps(record("breaker", 1)).encode()
    with contextlib.suppress(OSError):
        upload.send(b"%x\r\n%s\r\n0\r\n\r\n" % (len(line), line))
    assert not outcome(upload)[0]
    assert "breaker" not in site.cluster("sensors").stdout
    assert [site.ask("carl", page)[0] for page in ("sensors", "status")] == [403, 403]
    eventually(lambda: requests_of(site, "carl", "request_failed") == 3)


@pytest.mark.parametrize("lines", [3, 300_000])
def test_lines_that_wait_are_not_saved_once_it_is_revoked(make_cluster: MakeCluster,
                                                          lines: int) -> None:
    site = site_of(make_cluster, 2)
    cluster = site.cluster
    cluster("cert", "carl", "--role", "writer")
    upload = site.connect("carl")
    body = (json.dumps(record("tie/a", 4242)) + "\n") * lines
    with cluster.paused(3), cluster.paused(4), cluster.paused(5):
        upload.request("POST", "/v1/write?wait=60s", body)
        eventually(lambda: requests_of(site, "carl") == 1)
        cluster("cert", "--revoke", "carl")
        eventually(lambda: site.ask("carl", "nowhere")[0] == 403)
    assert not outcome(upload)[0]
    eventually(lambda: any(line["event"] == "request_failed" and "/v1/write" in str(line)
                           for line in list(site.log)))
    saved = cluster("range", "@1", "now", "--sensors", "tie/a", "--json", "--wait", "60s").stdout
    assert saved.count("\n") == 1


def test_a_guest_gets_nothing_by_a_catalogue_that_is_too_old(make_cluster: MakeCluster) -> None:
    site = site_of(make_cluster, 2)
    cluster = site.cluster
    assert site.ask("nora", "late")[0] == 200
    cluster("sensors", "tie/a", "--rename", "secret")
    write(cluster, record("secret", 4242, time=OLD))
    cluster("at", "now", "--sensors", "secret", "--wait", "60s")
    with cluster.paused(0), cluster.paused(1), cluster.paused(2):
        assert [site.ask("nora", page)[0] for page in ("late", "extent")] == [503, 503]


def test_commands_that_run_at_once_lose_no_credential(site: TlsSite, tmp_path: Path) -> None:
    cluster = site.cluster
    (link := cluster.dir / "link.toml").symlink_to(cluster.file)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: cluster("cert", f"p{n}", "--role", "reader", "--out",
                                        tmp_path / f"{n}.pem"), range(8)))
        list(pool.map(lambda n: cluster("cert", "--revoke", f"p{n}", "--cluster",
                                        link if n % 2 else cluster.file), range(8)))
    listed = cluster.json("cert", "--list", "--json")["credentials"]
    assert sorted(each["name"] for each in listed if each["revoked"]) == [f"p{n}" for n in range(8)]


def test_status_tells_of_expiries_and_of_empty_revocations(site: TlsSite) -> None:
    cluster = site.cluster
    cluster("cert", "north", "--role", "writer", "--days", 1)
    cluster.file.write_text('revoked = ["0123456789ABCDEF"]\n' + cluster.file.read_text())
    shown = cluster("status").stdout
    assert "'north' expires" in shown and '"0123456789ABCDEF" in `revoked`' in shown
    cluster("cert", "north", "--role", "writer")
    assert "expires" not in cluster("status").stdout
    with site.open("reader", "/metrics") as page:
        assert b"certificate_expiry_timestamp_seconds" in page.read()


@pytest.mark.parametrize("name, start", [("console.pem", None), ("cluster.toml", "revoked = [1]\n"),
                                         ("cluster.toml", '"a,".' * 200_000 + "a = 1\n")],
                         ids=["half-copied", "wrong", "deep"])
def test_an_unfit_file_stops_no_running_process(site: TlsSite, name: str,
                                                start: str | None) -> None:
    cluster = site.cluster
    cluster("dataset", "create", "west")
    sound = (file := cluster.dir / name).read_text()
    file.write_text(start + sound if start else sound[:500])
    try:
        link = site.connect("writer")
        link.request("POST", "/v1/write?wait=60s", json.dumps(record("other", 1)))
        assert outcome(link)[0]
        assert site.ask("reader", "at", t="now", wait="60s", dataset="west")[0] == 200
        assert site.ask("reader", "audit")[0] == site.ask("nora", "status")[0] == 200
        if start:
            assert "cluster.toml:1" in cluster("status", expect=None).stderr
            eventually(lambda: "cluster_file_ignored" in cluster.log(0))
    finally:
        file.write_text(sound)


def test_a_running_process_keeps_its_tls(site: TlsSite) -> None:
    sound = (file := site.cluster.file).read_text()
    file.write_text(sound.replace("certificates =", "# certificates ="))
    try:
        link = site.connect("writer")
        link.request("POST", "/v1/write?wait=60s", json.dumps(record("other", 1)))
        assert outcome(link)[0]
    finally:
        file.write_text(sound)


def test_a_guest_is_not_told_that_it_has_no_sensor_while_the_directory_is_down(
        make_cluster: MakeCluster) -> None:
    site = site_of(make_cluster, 2)
    with site.cluster.paused(0), site.cluster.paused(1), site.cluster.paused(2):
        assert site.ask("nora", "status")[0] in (200, 503)


def test_a_guest_is_not_told_the_servers_troubles(site: TlsSite) -> None:
    site.cluster("cert", "--revoke", "console")
    eventually(lambda: site.ask("reader", "at", t="now")[0] == 403)
    status, text = site.ask("nora", "at", t="now")
    assert status != 200 and b"console" not in text and site.cluster.host.encode() not in text


def test_a_guest_sees_no_tag_of_a_gateway(site: TlsSite) -> None:
    site.cluster("sensors", "tie/b", "--add", "v", "--tag", "device=192.0.2.7:4712", "--tag", "a=b")
    assert json.loads(site.ask("nora", "sensors", tag="a=b")[1])["sensors"][0]["tags"] == {"a": "b"}
    assert site.ask("nora", "at", t="stable", tag="device=192.0.2.7:4712")[0] == 404


def test_nor_in_an_archive_of_a_live_sensor(site: TlsSite, tmp_path: Path) -> None:
    cluster = site.cluster
    cluster("sensors", "tie/b", "--add", "v", "--tag", "device=192.0.2.7:4712")
    save(cluster, "tie/b", 1)
    (file := tmp_path / "event.csv").write_text(cluster(
        "range", "@1", "now", "--sensors", "tie/b", "--format", "csv", "--wait", "60s").stdout)
    cluster("import", file, "--dataset", "event")
    assert b"192.0.2.7" in site.ask("reader", "sensors", dataset="event")[1]
    status, text = site.ask("nora", "sensors", dataset="event")
    assert status == 200 and b"tie/b" in text and b"192.0.2.7" not in text


def test_a_guest_reads_a_dataset_that_was_made_again(site: TlsSite) -> None:
    cluster = site.cluster
    cluster("dataset", "create", "west")
    assert site.ask("reader", "at", t="now", wait="60s", dataset="west")[0] == 200
    cluster("dataset", "drop", "west", "--yes")
    cluster("dataset", "create", "west")
    cluster("write", "--dataset", "west", input=json.dumps(record("tie/a", 1)))
    assert site.ask("nora", "at", t="now", wait="60s", dataset="west")[0] == 200


def test_long_names_are_refused_or_sent_in_pieces(site: TlsSite) -> None:
    write(site.cluster, *(record("tie/a", n) for n in range(40_000)))
    span = {"t0": "@1", "t1": "now", "wait": "60s"}
    names = [f"{'x' * 1000}{n} = v" for n in range(50)]
    for page, more in (("range", {"alias": ["x" * 60_000 + "=v"]}), ("range", {"derive": names}),
                       ("events", {"where": ["v >" + " " * 9000 + "0"]})):
        assert site.ask("nora", page, **span, **more)[0] == 400

    def peak_mb() -> int:
        status = Path(f"/proc/{site.process.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) >> 10

    assert site.ask("nora", "range", **span)[0] == 200
    before = peak_mb()
    with site.open("nora", f"/v1/range?{urlencode({**span, 'derive': names[:8]}, True)}") as answer:
        assert answer.status == 200 and answer.read(1 << 20)
    assert peak_mb() - before < 80


def test_a_guests_stream_goes_on_while_the_directory_is_down(make_cluster: MakeCluster) -> None:
    site = site_of(make_cluster, 2)
    cluster = site.cluster
    with site.open("nora", "/v1/watch?rate=10") as stream:
        assert stream.readline()
        with cluster.paused(0), cluster.paused(1), cluster.paused(2):
            assert all(b"tie/a" in stream.readline() for _ in range(40))
