"""Alarms reach a real Alertmanager, and no failover or outage loses a notice."""

import contextlib
import http.client
import http.server
import json
import shutil
import subprocess
import threading
from collections.abc import Iterator
from typing import Any

import pytest
from harness import PATIENCE_S, Cluster, eventually
from triggering import listed
from usage import MS, Script, nanos, save

ALERTMANAGER_PORT = 7393
RECEIVER_PORT = 7394


class Receiver(http.server.ThreadingHTTPServer):
    """Keeps the JSON that is posted to it, in `taken` or `refused`."""

    def __init__(self, host: str) -> None:
        super().__init__((host, RECEIVER_PORT), Handler)
        self.url = f"http://{host}:{RECEIVER_PORT}"
        self.refuses = False
        self.taken: list[Any] = []
        self.refused: list[Any] = []


class Handler(http.server.BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        with contextlib.suppress(OSError, ValueError):  # Its sender has been killed.
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            refuses = self.server.refuses
            (self.server.refused if refuses else self.server.taken).append(body)
            self.send_response(503 if refuses else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

    def log_message(self, format: str, *args: Any) -> None:
        pass


@pytest.fixture
def receiver(trio: Cluster) -> Iterator[Receiver]:
    with Receiver(trio.host) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def active_in(host: str) -> list[str] | None:
    """The sensors of an Alertmanager's alerts, or None if it does not answer yet."""
    connection = http.client.HTTPConnection(host, ALERTMANAGER_PORT, timeout=PATIENCE_S)
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", "/api/v2/alerts")
        return sorted(each["labels"]["sensor"] for each in json.load(connection.getresponse()))
    return None


@pytest.fixture
def alertmanager(trio: Cluster, receiver: Receiver) -> Iterator[str]:
    """Its URL. It passes each alert on to the receiver."""
    if not shutil.which("prometheus-alertmanager"):
        pytest.skip("needs Alertmanager")
    file = trio.dir / "alertmanager.yml"
    file.write_text(json.dumps({
        "route": {"receiver": "r", "group_by": ["..."], "group_wait": "0s", "group_interval": "1s"},
        "receivers": [{"name": "r", "webhook_configs": [{"url": receiver.url}]}]}))
    env = {name: value for name, value in trio.env.items() if "proxy" not in name.lower()}
    with subprocess.Popen(["prometheus-alertmanager", f"--config.file={file}", "--log.level=warn",
                           f"--storage.path={trio.dir / 'alerts'}", "--cluster.listen-address=",
                           f"--web.listen-address={trio.host}:{ALERTMANAGER_PORT}"],
                          env=env) as process:
        try:
            eventually(lambda: active_in(trio.host) == [], PATIENCE_S)
            yield f"http://{trio.host}:{ALERTMANAGER_PORT}"
        finally:
            process.kill()


def test_an_alarm_and_its_clearing_outlast_the_directorys_writer(
        trio: Cluster, receiver: Receiver, alertmanager: str) -> None:
    def await_page(sensor: str, status: str) -> Any:
        return eventually(lambda: [
            alert for page in list(receiver.taken) for alert in page["alerts"]
            if (alert["labels"]["sensor"], alert["status"]) == (sensor, status)], PATIENCE_S)[0]

    for name in ("a0", "a1", "a2", "standing"):
        trio("sensors", name, "--add", "v", "--tag", "bay-id=7")
    trio("at", save(trio, "standing", 9), "--wait", "60s")
    trio("trigger", "add", "high", "--where", "v > 5", "--clear", "v < 3", "--for", "100ms",
         "--notify", alertmanager)
    await_page("standing", "firing")
    for node in range(3):  # One of them is the directory's writer.
        sensor = f"a{node}"
        script = Script(trio)
        script.save(sensor, 9)
        alert = await_page(sensor, "firing")
        assert alert["labels"] == {"alertname": "high", "dataset": "live", "sensor": sensor,
                                   "_tag_bay_2did": "7"}
        assert alert["annotations"] == {"summary": f"{sensor}: v > 5", "channel": "v", "value": "9"}
        trio("can-stop", node, "--wait", "100s")
        trio.kill(node)
        script.save(sensor, 0)
        await_page(sensor, "resolved")
        script.close()
        trio.up()
    eventually(lambda: active_in(trio.host) == ["standing"], PATIENCE_S)
    assert listed(trio)["holds"] == []
    trio("trigger", "drop", "high")
    await_page("standing", "resolved")


def test_notices_wait_through_an_outage_and_restarts(trio: Cluster, receiver: Receiver) -> None:
    def spans(posts: list[Any]) -> set[tuple[int, int]]:
        return {(nanos(alert["startsAt"]), nanos(alert["endsAt"]))
                for post in list(posts) for alert in post}

    def restart() -> None:
        trio.down()
        trio.up()

    save(trio, "a", 0)
    trio("trigger", "add", "high", "--where", "abs(v) > 5", "--clear", "abs(v) < 3", "--for",
         "300ms", "--notify", receiver.url, "--before", "1s", "--after", "0s")
    receiver.refuses = True
    first = nanos(save(trio, "a", -9)) + 300 * MS
    eventually(lambda: receiver.refused, PATIENCE_S)
    eventually(lambda: "cannot notify" in trio("status", expect=None).stdout, PATIENCE_S)
    first_end = nanos(save(trio, "a", 0))
    restart()
    second = nanos(save(trio, "a", 8)) + 300 * MS
    receiver.refuses = False
    eventually(lambda: len(listed(trio)["firings"]) == 2, PATIENCE_S)
    assert (first, first_end) in spans(receiver.taken)

    # Neither condition is met, so only what the nodes have kept says that it is still raised.
    save(trio, "a", 4)
    restart()
    second_end = nanos(save(trio, "a", 2))
    eventually(lambda: (second, second_end) in spans(receiver.taken), PATIENCE_S)
    assert {start for start, _ in spans(receiver.taken)} == {first, second}
    assert {end for _, end in spans(receiver.taken) if end <= second_end} == {first_end, second_end}
    trigger = listed(trio)
    assert [nanos(each["stamp"]) for each in trigger["firings"]] == [first, second]
    assert [trigger[key] for key in ("where", "for", "clear", "notify")] == [
        "abs(v) > 5", "300ms", "abs(v) < 3", [receiver.url]]


def test_a_wrong_alarm_is_refused(trio: Cluster) -> None:
    save(trio, "a", 0)
    notify = "--notify", f"http://{trio.host}:{RECEIVER_PORT}"
    for wrong in ((), ("--for", "1s"), (*notify, "--before", "1s"), (*notify, "--for=-1s"),
                  (*notify, "--clear", "v > 5"), (*notify, "--clear", "v <"),
                  (*notify, "--with-late"), ("--notify", f"{trio.host}:{RECEIVER_PORT}")):
        trio("trigger", "add", "high", "--where", "v > 5", *wrong, expect=2)
    added = trio("trigger", "add", "high", "--where", "v > 5", "--clear", "w < 3", *notify)
    assert "--clear has no effect" in added.stderr and notify[1] in added.stdout
