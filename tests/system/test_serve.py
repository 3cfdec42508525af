"""`serve`: its pages, and its console in a real browser."""

import http.client
import json
import os
import shutil
import socket
import ssl
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlencode

import pytest
from harness import PATIENCE_S, Cluster, eventually

PORT = 7380
MARKUP = "<img src=x onerror=alert(1)>"


class Site:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.url = f"http://{cluster.host}:{PORT}/"
        process = cluster.spawn("serve", "--listen", f"{cluster.host}:{PORT}")
        assert process.stderr and "console is at" in process.stderr.readline()

    def request(self, target: str, method: str = "GET", **headers: str) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.cluster.host, PORT, timeout=PATIENCE_S)
        connection.request(method, target, headers=headers)
        with connection.getresponse() as response:
            return response.status, response.read()

    def get(self, page: str, expect: int = 200, **query: object) -> bytes:
        code, body = self.request(f"/v1/{page}?{urlencode(query, doseq=True)}")
        assert code == expect, body
        return body


@pytest.fixture
def site(cluster: Cluster) -> Site:
    return Site(cluster)


def write_some(cluster: Cluster) -> str:
    records = [{"sensor": name, "values": {"amps": n}}
               for n in range(50) for name in ("north/relay 7", "south/meter", MARKUP)]
    answers = cluster.run("write", input="\n".join(map(json.dumps, records))).stdout.splitlines()
    return str(max(json.loads(answer)["stamp"] for answer in answers))


def test_pages_give_the_bytes_that_the_commands_give(site: Site) -> None:
    def command(*args: object) -> bytes:
        return bytes(site.cluster.run(*args, "--wait", "60s", text=False).stdout)

    end = write_some(site.cluster)
    for form in ("json", "csv", "raw"):
        assert command("at", end, "--format", form) == site.get("at", t=end, format=form)
    for form in ("json", "csv"):
        assert site.get("range", t0="@0", t1=end, format=form) == command(
            "range", "@0", end, "--format", form)
        assert site.get("summary", t0="@0", t1=end, points=3, format=form) == command(
            "summary", "@0", end, "--points", 3, "--format", form)
    chosen = json.loads(site.get("at", t=end, sensors=["north/relay 7", "s*"], replica=2))
    assert sorted(each["sensor"] for each in chosen["records"]) == ["north/relay 7", "south/meter"]
    assert json.loads(site.get("status")).keys() == site.cluster.json("status", "--json").keys()
    site.cluster.run("sensors", "south/meter", "--rename", "renamed")
    eventually(lambda: b'"renamed"' in site.get("at", t=end))
    assert site.request("/healthz") == (200, b"ok\n")
    assert b"freezeframe_http_requests_total" in site.request("/metrics")[1]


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


def test_garbage_and_idle_clients_disturb_nobody(site: Site) -> None:
    address = site.cluster.host, PORT
    idle = [socket.create_connection(address) for _ in range(20)]
    for garbage in (b"\x00\xff" * 50, b"GET /%zz HTTP/1.1\r\n\r\n", b"GET /" + b"a" * 9000):
        with socket.create_connection(address, PATIENCE_S) as client:
            client.sendall(garbage)
            assert client.recv(12) == b"HTTP/1.1 400"
    site.get("status")
    for client in idle:
        client.close()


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


@pytest.fixture
def browser() -> Iterator[Any]:
    webdriver = pytest.importorskip("selenium.webdriver")
    driver = shutil.which("chromedriver") or pytest.skip("needs chromium-driver")
    options = webdriver.ChromeOptions()
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-background-networking",
                 "disable-component-update", "disable-sync", "window-size=1300,1200",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
                 *(["no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(f"--{flag}")
    service = webdriver.chrome.service.Service(driver)
    with webdriver.Chrome(service=service, options=options) as chrome:
        yield chrome


def test_the_console_shows_groups_a_picture_and_waveforms(site: Site, browser: Any) -> None:
    def texts(selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return list(browser.execute_script(script, selector))

    def pick(instant: str) -> None:
        field = browser.find_element("id", "instant")
        field.clear()
        field.send_keys(instant + "\n")

    end = write_some(site.cluster)
    site.cluster.run("at", end, "--wait", "60s")
    browser.get(site.url)
    eventually(lambda: texts(".group b") == ["0", "1", "directory"] and texts("#lag .trace"))
    pick(end)
    eventually(lambda: texts("#picture-note") == [f"3 sensors at {end}"])
    assert texts("#picture td:last-child") == ["49"] * 3
    assert MARKUP in texts("#picture button") and not texts("img")
    browser.find_element("xpath", "//button[.='south/meter']").click()
    eventually(lambda: texts("#waveforms-note") == ["south/meter around the instant"])
    assert texts("#waveforms figcaption") == ["amps"]
    assert browser.get_log("browser") == []

    pick("now+1h")
    eventually(lambda: "unstable" in texts("#picture-note")[0] and not texts("#picture td"))
    site.cluster.kill(4)
    site.cluster.kill(5)
    eventually(lambda: texts(".held .down") == ["4", "5"])
    assert "nodes 4 and 5" in texts("#verdict")[0]
    loaded = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert loaded and all(url.startswith(site.url) for url in loaded)


def test_the_console_opens_an_archive_at_its_last_record(site: Site, browser: Any) -> None:
    file = site.cluster.dir / "event.csv"
    file.write_text("time,volts\n2020-01-01T00:00:00Z,1\n2020-01-01T00:00:00.1Z,2\n")
    site.cluster.run("import", file, "--dataset", "event")
    browser.get(site.url)
    eventually(lambda: browser.find_elements("css selector", "option[value=event]"))[0].click()
    eventually(lambda: "00:00:00.100000000Z" in browser.find_element("id", "picture-note").text)
    eventually(lambda: browser.find_elements("css selector", "#waveforms .trace"))
