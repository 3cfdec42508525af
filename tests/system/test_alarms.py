"""Alarms reach a real Alertmanager, and no failover or outage loses a notice."""

import contextlib
import http.client
import http.server
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from typing import Any

import pytest
from harness import PATIENCE_S, Cluster, eventually
from nodes import dead, paused
from triggering import listed
from usage import MS, SECOND, Script, nanos, now, place, record, save, write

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
        self.asked = 0  # How often, for the alerts that it has. It says that it has none.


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

    def do_GET(self) -> None:
        self.server.asked += 1
        with contextlib.suppress(OSError):
            self.send_response(200)
            self.send_header("Content-Length", "2")
            self.end_headers()
            self.wfile.write(b"[]")

    def log_message(self, format: str, *args: Any) -> None:
        pass


@pytest.fixture
def receiver(trio: Cluster) -> Iterator[Receiver]:
    with Receiver(trio.host) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def alerts_in(host: str) -> list[Any] | None:
    """Those of an Alertmanager, or None if it does not answer yet."""
    connection = http.client.HTTPConnection(host, ALERTMANAGER_PORT, timeout=PATIENCE_S)
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", "/api/v2/alerts")
        return list(json.load(connection.getresponse()))
    return None


def active_in(host: str) -> list[str] | None:
    alerts = alerts_in(host)
    return None if alerts is None else sorted(each["labels"]["sensor"] for each in alerts)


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
    eventually(lambda: (first, first_end) in spans(receiver.taken), PATIENCE_S)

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


def posted(receiver: Receiver) -> set[tuple[str, str]]:
    """Each sensor with "raised" or "cleared"."""
    return {(alert["labels"]["sensor"],
             "raised" if nanos(alert["endsAt"]) > time.time_ns() + 60 * SECOND else "cleared")
            for post in list(receiver.taken) for alert in post}


def test_a_pagers_outage_stops_no_check_and_outlasts_a_drop(trio: Cluster,
                                                            receiver: Receiver) -> None:
    write(trio, record("a", 0), record("b", 0))
    trio("trigger", "add", "high", "--where", "v > 5", "--notify", receiver.url, "--before", "0s",
         "--after", "0s")
    receiver.refuses = True
    save(trio, "a", 9)
    eventually(lambda: receiver.refused, PATIENCE_S)
    save(trio, "b", 9)
    eventually(lambda: len(listed(trio)["firings"]) == 2, PATIENCE_S)
    trio("trigger", "drop", "high")
    eventually(lambda: len(receiver.refused[-1]) == 4, PATIENCE_S)
    receiver.refuses = False
    eventually(lambda: len(posted(receiver)) == 4, PATIENCE_S)


def test_a_node_that_hears_no_other_posts_no_raising(trio: Cluster, receiver: Receiver) -> None:
    save(trio, "a", 9)
    trio("trigger", "add", "high", "--where", "v > 5", "--notify", receiver.url)
    eventually(lambda: posted(receiver), PATIENCE_S)
    with paused(trio, 0, 1):
        eventually(lambda: receiver.asked, PATIENCE_S)
        receiver.taken.clear()
        receiver.asked = 0
        eventually(lambda: receiver.asked, PATIENCE_S)
        assert receiver.taken == []


def test_what_is_raised_is_renewed_with_no_directory(trio: Cluster, alertmanager: str) -> None:
    def lease() -> int:
        return max((nanos(alert["endsAt"].replace("Z", "000000Z"))
                    for alert in alerts_in(trio.host) or []), default=0)

    save(trio, "a", 9)
    trio("trigger", "add", 'high "v"', "--where", "v > 5", "--notify", alertmanager)
    first = eventually(lease, PATIENCE_S)
    eventually(lambda: lease() > first + 5 * SECOND, PATIENCE_S)  # So every node has found it.
    with dead(trio, 0, 1):
        renewed = time.time_ns() + (15 * 60 + 3) * SECOND
        eventually(lambda: lease() > renewed, PATIENCE_S)


def test_a_repeated_clearing_does_not_end_a_namesakes_alert(trio: Cluster,
                                                            receiver: Receiver) -> None:
    def with_both() -> list[Any]:
        return [post for post in list(receiver.taken)
                if {raised, marked} <= {alert["startsAt"] for alert in post}]

    write(trio, record("a", 0), record("mark", 0))
    trio("trigger", "add", "high", "--where", "v > 5", "--notify", receiver.url)
    marked = save(trio, "mark", 9)
    write(trio, record("a", 9), record("a", 0))
    eventually(lambda: ("a", "cleared") in posted(receiver), PATIENCE_S)
    trio("sensors", "a", "--rename", "former")
    trio("sensors", "a", "--add", "v")
    save(trio, "a", 0)
    raised = save(trio, "a", 9)
    for post in eventually(with_both, PATIENCE_S):
        assert [alert for alert in post
                if alert["labels"]["sensor"] == "a"][-1]["startsAt"] == raised


def test_a_node_with_no_file_knows_what_is_raised(trio: Cluster, receiver: Receiver) -> None:
    write(trio, record("a", 0), record("b", 0))
    trio("trigger", "add", "high", "--where", "v > 5", "--clear", "v < 3", "--notify", receiver.url)
    raised = save(trio, "a", 9)
    save(trio, "a", 4)
    last = nanos(save(trio, "b", 9))
    eventually(lambda: nanos(listed(trio)["checked_through"]) > last, PATIENCE_S)
    trio.down()
    files = list(trio.dir.rglob("trigger-*"))
    assert files
    for file in files:
        file.unlink()
    trio.up()
    cleared = save(trio, "a", 0)
    eventually(lambda: any((alert["startsAt"], alert["endsAt"]) == (raised, cleared)
                           for post in list(receiver.taken) for alert in post), PATIENCE_S)


def test_catching_up_goes_by_the_labels_of_each_instant(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--class", "bays", "--lateness", "10ms")
    for name in "retired", "retagged":
        cluster("sensors", name, "--add", "v", "--class", "bays", "--tag", f"role={name}")
        save(cluster, name, 0)
    place(cluster, "far", 1)
    holds = "--where", "v > 5", "--before", "0s", "--after", "0s"
    cluster("trigger", "add", "alarm", "--tag", "role=retired", "--for", "11s", *holds)
    cluster("trigger", "add", "backlog", "--tag", "role=retagged", "--with-late", *holds)
    of_bays = "--class", "bays", "--wait", "60s"
    with dead(cluster, 3, 4, 5):
        began = nanos(save(cluster, "retired", 9))
        cluster("at", f"@{began + SECOND}", *of_bays)
        assert write(cluster, record("retagged", 9, time=f"@{began}"))[0]["status"] == "late"
        cluster("at", now(1), *of_bays)
        cluster("sensors", "retagged", "--add", "v", "--tag", "role=spare")
        cluster("at", f"@{began + 11 * SECOND}", *of_bays)
        save(cluster, "retired", 0)
        cluster("sensors", "retired", "--retire")
    eventually(lambda: [len(each["firings"]) for each in cluster.json(
        "trigger", "list", "--json")["triggers"]] == [1, 1], PATIENCE_S)


def test_a_wrong_alarm_is_refused(trio: Cluster) -> None:
    save(trio, "a", 0)
    notify = "--notify", f"http://{trio.host}:{RECEIVER_PORT}"
    for wrong in ((), ("--for", "1s"), (*notify, "--before", "1s"), (*notify, "--for=-1s"),
                  (*notify, "--clear", "v > 5"), (*notify, "--clear", "v <"),
                  (*notify, "--with-late"), ("--notify", f"{trio.host}:{RECEIVER_PORT}")):
        trio("trigger", "add", "high", "--where", "v > 5", *wrong, expect=2)
    added = trio("trigger", "add", "high", "--where", "v > 5", "--clear", "w < 3", *notify)
    assert "--clear has no effect" in added.stderr and notify[1] in added.stdout
