"""`POST /v1/write`."""

import gzip
import http.client
import json
import ssl
import subprocess
import zlib
from typing import Any

from harness import PATIENCE_S, Cluster
from served import PORT, Site
from usage import MakeCluster, import_text, picture, record

LINE = json.dumps(record("a")) + "\n"


def post(connection: http.client.HTTPConnection, body: Any, target: str = "/v1/write",
         headers: dict[str, str] | None = None) -> tuple[int, list[Any]]:
    connection.request("POST", target, body, headers or {})
    with connection.getresponse() as response:
        return response.status, list(map(json.loads, response.read().splitlines()))


def connect(site: Site) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(site.cluster.host, PORT, timeout=PATIENCE_S)


def test_each_line_gets_its_verdict(trio: Cluster) -> None:
    site = Site(trio, "--allow-writes")
    connection = connect(site)
    lines = [LINE, "nonsense\n", json.dumps(record("a", time="2020-01-01T00:00:00Z"))]
    for body in ("".join(lines), map(str.encode, lines)):  # The second goes in chunks.
        status, answers = post(connection, body)
        assert (status, [each["status"] for each in answers]) == (200, ["saved", "invalid", "late"])
    assert post(connection, "") == (200, [])
    many = "".join(json.dumps(record("b", value)) + "\n" for value in range(40_000))
    text = subprocess.check_output(["curl", "-sSf", "--noproxy", "*", "--expect100-timeout", "600",
                                    "--data-binary", "@-", site.url + "v1/write"],
                                   input=many, text=True, timeout=PATIENCE_S)
    assert text.count('"saved"') == 40_000
    assert [each["values"]["v"] for each in picture(trio, "now")] == [1, 39_999]


def test_a_body_may_be_compressed_or_an_array(trio: Cluster) -> None:
    connection = connect(Site(trio, "--allow-writes"))
    array = json.dumps([record("a", 1), {"sensor": "a"}, record("b", 2)], indent=2).encode()
    for coding, body in (("identity", array), ("gzip", gzip.compress(array)),
                         ("deflate", zlib.compress(array))):
        code, answers = post(connection, body, headers={"Content-Encoding": coding})
        assert (code, [each["status"] for each in answers]) == (200, ["saved", "invalid", "saved"])
    assert [each["values"]["v"] for each in picture(trio, "now")] == [1, 2]


def test_a_body_that_cannot_be_read_is_refused(trio: Cluster) -> None:
    site = Site(trio, "--allow-writes")
    line = LINE.encode()
    for coding, body, expected, why in (
            ("zstd", line, 415, "gzip"), ("identity", b"cpu,host=a v=1", 400, "no record"),
            ("gzip", gzip.compress(line * 99)[:-3], 400, "ends too soon"),
            ("gzip", gzip.compress(line * 20_000) * 4000, 400, "once decompressed")):
        status, [answer] = post(connect(site), body, headers={"Content-Encoding": coding})
        assert status == expected and why in answer["message"]
    assert picture(trio, "now") == []


def test_a_body_of_only_invalid_records_is_refused(trio: Cluster) -> None:
    connection = connect(Site(trio, "--allow-writes"))
    line = json.dumps({"sensor": "a", "values": {"v": "230.1"}}) + "\n"
    for count in 1, 5000:  # The answers to the second would fill several pieces.
        status, [answer] = post(connection, line * count)
        assert status == 400 and "every line is invalid; line 1: " in answer["message"]
    assert picture(trio, "now") == []
    status, answers = post(connection, line * 5000 + LINE)
    assert (status, [each["status"] for each in answers]) == (200, ["invalid"] * 5000 + ["saved"])


def test_without_tls_it_only_reads_unless_told_otherwise(trio: Cluster) -> None:
    status, [answer] = post(connect(Site(trio)), LINE)
    assert status == 403 and "--allow-writes" in answer["message"]
    assert picture(trio, "now") == []


def test_what_a_page_could_send_and_other_mistakes_write_nothing(trio: Cluster) -> None:
    site = Site(trio, "--allow-writes")
    for headers in ({"Origin": "http://elsewhere.example"}, {"Origin": "null"},
                    {"Sec-Fetch-Site": "same-origin"}, {"Content-Type": "Text/plain"},
                    {"Content-Type": "multipart/form-data"}, {"Host": "rebound.example"}):
        assert post(connect(site), LINE, headers=headers)[0] == 403, headers
    for target, status in (("/v1/at", 405), ("/v1/write?dataset=none", 404),
                           ("/v1/write?x=1", 400)):
        assert post(connect(site), LINE, target)[0] == status
    assert post(connect(site), LINE, headers={"Content-Length": str(1 << 30)})[0] == 400
    assert site.request("/v1/write")[0] == 405
    assert picture(trio, "now") == []


def test_a_write_to_a_finished_archive_is_no_fault_of_the_server(trio: Cluster) -> None:
    import_text(trio, "a.csv", "time,v\n2024-01-01T00:00:00Z,1\n", "--dataset", "old")
    status, answers = post(connect(Site(trio, "--allow-writes")), LINE, "/v1/write?dataset=old")
    assert (status, answers[0]["error"]) == (409, "unsafe")


def test_client_and_server_both_need_a_writers_credential(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)
    for server, statuses in (("reader", [403, 403]), ("writer", [403, 200])):
        own = cluster.dir / f"{server}-console.pem"
        cluster("cert", "console", "--role", server, "--host", cluster.host, "--out", own)
        site = Site(cluster, env={**cluster.env, "FREEZEFRAME_CERT": str(own)})
        for client, status in zip(("reader", "writer"), statuses):
            context = ssl.create_default_context(cafile=cluster.dir / "certs/ca.pem")
            context.load_cert_chain(cluster.dir / f"certs/{client}.pem")
            answer = post(http.client.HTTPSConnection(cluster.host, PORT, context=context), LINE)
            assert answer[0] == status, (server, client, answer)
        site.process.kill()
        site.process.wait()
