"""InfluxDB's line protocol, through `serve` and `write`."""

import gzip
import http.client
import json
import time
from subprocess import PIPE
from concurrent.futures import ThreadPoolExecutor, as_completed
from typing import Any

import pytest
from harness import PATIENCE_S, Cluster, eventually
from nodes import paused, status
from served import PORT, Site
from usage import MS, SECOND, nanos, now, rows, save

V1 = "/write?db=live"
V2 = "/api/v2/write?org=grid&bucket=live"


def post(site: Site, body: Any, target: str = V2, **headers: str) -> tuple[int, Any]:
    """The status, and the refusal or else the headers."""
    connection = http.client.HTTPConnection(site.cluster.host, PORT, timeout=PATIENCE_S)
    named = {name.replace("_", "-"): value for name, value in headers.items()}
    connection.request("POST", target, body, {"Content-Type": "text/plain; charset=utf-8", **named})
    with connection.getresponse() as response:
        text = response.read()
        return response.status, json.loads(text) if text else response.headers


def stored(cluster: Cluster, start: str, *args: str) -> list[tuple[str, Any]]:
    """All that has a verdict, saved or late, whatever the lateness has been."""
    cluster("dataset", "set", "live", "--lateness", "2ms")
    found = rows(cluster, "range", start, now(), "--with-late", *args)
    return sorted((each["sensor"], each["values"]["value"]) for each in found)


@pytest.fixture
def site(trio: Cluster) -> Site:
    trio("dataset", "set", "live", "--lateness", "1h")
    return Site(trio, "--allow-writes")


def test_each_field_is_a_sensor_and_a_retry_stores_nothing_twice(site: Site) -> None:
    start, at = now(), time.time_ns() // 1000 + 2
    body = (f'bus,kv=230,bay=a/1 v=1.5,n=2i,on=t,state="closed" {at}\n# older\n'
            f"bus,bay=a/1,kv=230 v=0.5 {at - 1}\n").encode()
    assert post(site, "\ufeff".encode() + body, V2 + "&precision=us")[0] == 204
    assert post(site, gzip.compress(body), V1 + "&precision=u", Content_Encoding="gzip")[0] == 204
    code, headers = post(site, body, V2 + "&precision=us")
    assert (code, headers["Freezeframe-Late-Values"]) == (204, "0")
    code, refusal = post(site, f"bus,bay=a/1,kv=230 v=9 {at}000")
    assert (code, refusal["code"]) == (422, "unprocessable entity")
    assert "line 1: conflict" in refusal["message"] and "seq" not in refusal["message"]
    name = r"bus,bay=a\/1,kv=230/"
    assert stored(site.cluster, start, "--tag", "bay=a/1") == [
        (name + "n", 2), (name + "on", True), (name + "state", "closed"), (name + "v", 0.5),
        (name + "v", 1.5)]
    assert stored(site.cluster, start, "--sensors", name + "n") == [(name + "n", 2)]


def test_bad_lines_are_named_and_the_others_are_stored(site: Site) -> None:
    start = now()
    code, refusal = post(site, "a v=1\nnonsense\na v=2i\nb v=3\n" + "x\n" * 100_000)
    assert (code, refusal["code"]) == (400, "invalid") and len(refusal["message"]) < 1000
    assert "line 2: it has no field\nline 3: field type conflict" in refusal["message"]
    code, refusal = post(site, f"a v=4\na v=t\nb v=5 {time.time_ns() + 9000 * SECOND}", V1)
    assert code == 400 and refusal["error"].startswith("partial write")
    assert "line 2: field type conflict" in refusal["error"] and "3: future" in refusal["error"]
    assert stored(site.cluster, start) == [("a/v", 1), ("a/v", 4), ("b/v", 3)]


def test_late_values_are_kept_and_counted(site: Site) -> None:
    old = time.time_ns() - 7200 * SECOND
    for _ in range(2):
        code, headers = post(site, f"a v=1 {old}\na v=2")
        assert (code, headers["Freezeframe-Late-Values"]) == (204, "1")
    assert b'http_line_values_total{status="late"} 2' in site.request("/metrics")[1]
    eventually(lambda: "a/v" in site.cluster("status", expect=None).stdout)
    assert stored(site.cluster, f"@{old - 1}") == [("a/v", 1), ("a/v", 2), ("a/v", 2)]


def test_what_is_refused_whole_writes_nothing(site: Site) -> None:
    start = now()
    cases: tuple[tuple[int, Any, str, dict[str, str]], ...] = (
        (403, "a v=1", V2, {"Origin": "null"}),
        (403, "a v=1", V2, {"Sec_Fetch_Site": "cross-site"}),
        (403, "a v=1", V1, {"User_Agent": "Mozilla/5.0 (Windows NT 6.1; Trident/7.0)"}),
        (403, "a v=1", V1, {"Referer": "http://elsewhere.example/"}),
        (400, "a v=1", "/write", {}), (400, "a v=1", V2 + "&precision=days", {}),
        (404, "a v=1", "/write?db=none", {}), (404, "a v=1", V2 + "&class=none", {}),
        (415, "a v=1", V2, {"Content_Encoding": "br"}),
        (400, gzip.compress(b"a v=1")[:-3], V2, {"Content_Encoding": "gzip"}),
        (413, "a v=1", V2, {"Content_Length": str(1 << 30)}),
        (413, iter([b"#" * (1 << 20)] * 33), V2, {}),
        (413, gzip.compress(b"a v=1\n" * 200_000) * 4000, V2, {"Content_Encoding": "gzip"}),
        (413, "a v=1\n" * 1_000_001, V2, {}),
        (413, "".join(f"a{each} v=1\n" for each in range(100_001)), V2, {}))
    for expected, body, target, headers in cases:
        code, refusal = post(site, body, target, **headers)
        assert code == expected and refusal["message"], (target, headers, refusal)
    assert site.request("/write?db=live")[0] == 405 and site.request("/ping")[0] == 204
    assert stored(site.cluster, start) == []


def test_requests_at_once_share_sensors_and_follow_names(site: Site) -> None:
    def send(value: int) -> int:
        return post(site, f"a v={value}i\nb,n={value % 3} v={value}i")[0]

    start = now()
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(send, range(80))) == {204}
    assert sorted(value for _, value in stored(site.cluster, start)) == sorted([*range(80)] * 2)
    site.cluster("sensors", "a/v", "--rename", "former")
    eventually(lambda: post(site, 'a v="text now"')[0] == 204)


def test_a_class_is_for_new_sensors_and_a_new_dataset_is_found(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "scada", "--lateness", "50ms")
    save(trio, "old/v")
    site = Site(trio, "--allow-writes", "--class", "scada")
    assert post(site, "old v=1\nnew v=1")[0] == 204
    assert post(site, "quick v=1", V2 + "&class=default")[0] == 204
    listed = trio("sensors", "--class", "scada").stdout
    assert "new/v" in listed and "old/v" not in listed and "quick/v" not in listed
    for _ in range(2):
        trio("dataset", "create", "other")
        eventually(lambda: post(site, "a v=1", "/write?db=other")[0] == 204)
        trio("dataset", "drop", "other", "--yes")


def test_write_answers_each_line_once(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "1h")
    start, at = now(), time.time_ns() // 1000 + 1
    text = f'a,t=1 v=1,s="x" {at}\n# none\nbad\na,t=1 w=2,v=1i\na,t=1 v=1,s="x" {at}\n'
    done = trio("write", "--format", "line", "--precision", "us", input=text, expect=9)
    answers = list(map(json.loads, done.stdout.splitlines()))
    assert [each["status"] for each in answers] == ["saved", "invalid", "invalid", "saved"]
    assert answers[2]["error"].startswith("line 4: field type conflict")
    assert stored(trio, start, "--tag", "t=1") == [("a,t=1/s", "x"), ("a,t=1/v", 1), ("a,t=1/w", 2)]


def test_a_pipe_reads_what_http_reads(site: Site) -> None:
    def text(series: str) -> str:
        return (f'\ufeff{series} s="a\nbreaker open=1\nb",x=NaN,model="RX7\0"\n'
                f'{series} s="c\nbreaker open=1\nd",x=oops\n{series} s="open\n{series} v=1\n')

    start = now()
    code, refusal = post(site, text("http").encode())
    done = site.cluster("write", "--format", "line", input=text("pipe"), expect=9)
    errors = [json.loads(answer).get("error") for answer in done.stdout.splitlines()]
    assert code == 400 and errors == [*refusal["message"].splitlines()[1:], None]
    assert [error.split(":")[0] for error in errors[:-1]] == ["line 1", "line 4", "line 7"]
    assert stored(site.cluster, start) == [
        (f"{series}/{field}", value) for series in ("http", "pipe")
        for field, value in (("model", "RX7"), ("s", "a\nbreaker open=1\nb"), ("v", 1))]


def test_a_time_that_was_rounded_up_is_held_until_it_is_due(site: Site) -> None:
    start, times = now(), []
    for series in "http", "pipe":
        times.append(time.time_ns() + 950 * MS)
        text = f"{series} v=1 {times[-1]}\n{series} v=2 {times[-1] - 300 * MS}\n"
        if series == "http":
            assert post(site, text)[0] == 204
        else:
            site.cluster("write", "--format", "line", input=text)
    site.cluster("dataset", "set", "live", "--lateness", "2ms")
    found = rows(site.cluster, "range", start, f"@{times[-1]}")
    assert [nanos(each["time"]) for each in found if each["values"]["value"] == 1] == times
    assert len(found) == 4


def test_no_refusal_that_passes_makes_an_agent_of_version_1_drop_its_batch(site: Site) -> None:
    assert "database not found" in post(site, "a v=1", "/write?db=to-come")[1]["error"]
    assert post(site, "a v=1")[0] == 204
    with ThreadPoolExecutor(40) as pool, paused(site.cluster, 0, 1, 2):
        posts = [pool.submit(post, site, "a v=2", V1) for _ in range(40)]
        code, refusal = next(as_completed(posts)).result()
    assert code == 503 and "partial write" not in refusal["error"]


def test_retired_series_are_refused_with_no_request_for_each(site: Site) -> None:
    body = "".join(f"old,n={n} v=1\n" for n in range(2000)) + "sound v=1"
    assert post(site, body)[0] == 204
    site.cluster("sensors", "old,*", "--retire")

    def refusal() -> str:
        code, answer = post(site, body)
        return str(answer["message"]) if code == 422 else ""

    eventually(lambda: "2000 values are refused, and 1 values are stored" in refusal())
    # Nothing can be declared now, so the answer shows that nothing was.
    with paused(site.cluster, 0, 1, 2):
        code, answer = post(site, "old,n=1 v=1")
    assert code == 422 and "is retired" in answer["message"]


def test_status_names_a_series_that_an_earlier_release_read_otherwise(site: Site) -> None:
    save(site.cluster, r"point,path=\\plant/v")
    assert "before 0.11.0" not in site.cluster("status").stdout
    assert post(site, r"point,path=\\plant v=1")[0] == 204
    [note] = [each for each in status(site.cluster)["notes"] if "before 0.11.0" in each]
    assert note.count("plant") == 2
    site.cluster("sensors", "point,path=??plant/v", "--retire")
    assert "before 0.11.0" not in site.cluster("status").stdout


def test_a_stop_takes_the_lines_behind_an_open_quote(trio: Cluster) -> None:
    writer = trio.spawn("write", "--format", "line", "--slot", "bridge", "--spool",
                        trio.dir / "spool", stdin=PIPE, stdout=PIPE)
    assert writer.stdin and writer.stdout
    writer.stdin.write('a v=1\nb s="open\na v=2\n')
    writer.stdin.flush()
    assert writer.stdout.readline()
    writer.terminate()
    statuses = [json.loads(answer)["status"] for answer in writer.stdout]
    assert statuses in (["invalid", "saved"], ["invalid", "spooled"])
