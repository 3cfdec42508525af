"""`write`, `serve` and Python outlast an outage and their own restart, given a spool."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import PATIENCE_S, Cluster, eventually
from python_package import FOLDER
from python_package import freezeframe as ff
from served import PORT, Site
from usage import Script, import_text, now, picture, record, rows, write

# Past the 10 s after which a writer with no spool gives up.
STALL_S = 15


@contextlib.contextmanager
def stalled(cluster: Cluster) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            stack.enter_context(cluster.paused(node))
        yield


def values_since(cluster: Cluster, start: str, *args: str) -> list[Any]:
    found = rows(cluster, "range", start, now(), *args)
    return [value for each in found for value in each["values"].values()]


def keep_sending(seconds: float, numbers: Iterator[int], send: Callable[[int], object]) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        send(next(numbers))


@pytest.fixture
def broker(trio: Cluster, tmp_path: Path) -> Iterator[list[str]]:
    """The arguments by which a client of MQTT reaches it."""
    program = shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin")
    if not program:
        pytest.skip("needs mosquitto")
    settings = tmp_path / "mosquitto.conf"
    settings.write_text(f"listener 1883 {trio.host}\nallow_anonymous true\n")
    reach = ["-h", trio.host, "-t", "scada", "-q", "1"]
    with subprocess.Popen([program, "-c", settings]) as process:
        try:
            # It then keeps the bridge's messages, whether or not that is connected.
            eventually(lambda: subprocess.run(
                ["mosquitto_sub", *reach, "-c", "-i", "bridge", "-E"]).returncode == 0)
            yield reach
        finally:
            process.kill()


def test_a_bridge_from_mqtt_stores_each_value_once(trio: Cluster, broker: list[str],
                                                   tmp_path: Path) -> None:
    def start_writer() -> subprocess.Popen[Any]:
        return trio.spawn("write", "--slot", "mqtt", "--spool", tmp_path / "spool",
                          stdin=bridge.stdout, stderr=log)

    def publish(value: int) -> None:
        subprocess.run(["mosquitto_pub", *broker, "-m", json.dumps(record("feeder", value))],
                       check=True)

    def send(value: int) -> str:
        publish(value)
        assert writer.stdout
        return str(json.loads(writer.stdout.readline())["status"])

    start, numbers = now(), itertools.count()
    with open(tmp_path / "log", "w") as log, subprocess.Popen(
            ["mosquitto_sub", *broker, "-c", "-i", "bridge"], stdout=subprocess.PIPE) as bridge:
        try:
            writer = start_writer()
            eventually(lambda: send(next(numbers)) == "saved")
            with stalled(trio):
                keep_sending(STALL_S, numbers, send)
                assert send(next(numbers)) == "spooled"
                writer.kill()
                writer.wait()
                writer = start_writer()
                publish(next(numbers))
            assert writer.stdout and writer.stdout.readline()
            eventually(lambda: send(next(numbers)) == "saved")
            writer.terminate()
            assert writer.wait(PATIENCE_S) == 0
        finally:
            bridge.kill()
    assert values_since(trio, start) == list(range(next(numbers)))
    assert "span_may_be_lost" in (tmp_path / "log").read_text()


def test_an_influxdb_client_has_each_accepted_value_stored_once(trio: Cluster,
                                                                tmp_path: Path) -> None:
    influxdb = pytest.importorskip("influxdb")

    def send(value: int) -> None:
        points.append({"measurement": "bus", "tags": {"bay": "north 1"}, "fields": {"kv": value},
                       "time": time.time_ns()})
        # Each is sent twice, as by an agent that missed its answer.
        assert client.write_points(points[-2:])

    trio("dataset", "set", "live", "--lateness", "1h")
    start, numbers = now(), itertools.count()
    points: list[Any] = []
    arguments = "--allow-writes", "--spool", str(tmp_path / "spool")
    site = Site(trio, *arguments)
    client = influxdb.InfluxDBClient(trio.host, PORT, database="live", gzip=True,
                                     proxies={"http": ""}, timeout=PATIENCE_S)
    assert client.ping().startswith("freezeframe")
    keep_sending(1, numbers, send)
    with stalled(trio):
        keep_sending(STALL_S, numbers, send)
        site.process.kill()
        site.process.wait()
        site = Site(trio, *arguments)
    # No request comes to the new run, and yet it sends what the last one left.
    eventually(lambda: not list((tmp_path / "spool").glob("*/*.spool")))
    trio("dataset", "set", "live", "--lateness", "2ms")
    assert values_since(trio, start) == list(range(len(points)))
    site.process.terminate()
    assert site.process.wait(PATIENCE_S) == 0
    assert not list((tmp_path / "spool").glob("*/running"))


def post_records(site: Site, *records: Any) -> tuple[int, list[str]]:
    done = subprocess.run(
        ["curl", "-sS", "--noproxy", "*", "-w", "%{http_code}", "--data-binary", "@-",
         site.url + "v1/write"],
        input=json.dumps(records), capture_output=True, text=True, check=True, timeout=PATIENCE_S)
    *answers, status = done.stdout.splitlines()
    return int(status), [json.loads(each).get("status") for each in answers]


def test_json_over_http_gets_200_only_if_every_record_is_kept(trio: Cluster,
                                                              tmp_path: Path) -> None:
    start = now()
    site = Site(trio, "--allow-writes", "--spool", str(tmp_path / "spool"))
    assert post_records(site, record("a", 1, seq=1))[0] == 200
    eventually(lambda: post_records(site, record("a", 1, seq=1), record("a", 9, seq=1))
               == (422, ["saved", "conflict"]))
    with stalled(trio):
        assert post_records(site, record("a", 2, seq=2)) == (200, ["spooled"])
    eventually(lambda: values_since(trio, start) == [1, 2])


def test_a_server_at_another_address_sends_what_its_folder_has(trio: Cluster,
                                                               tmp_path: Path) -> None:
    start = now()
    options = "--allow-writes", "--spool", str(tmp_path / "spool")
    site = Site(trio, *options)
    assert post_records(site, record("a", 1, seq=1))[0] == 200
    eventually(lambda: values_since(trio, start) == [1])
    with stalled(trio):
        assert post_records(site, record("a", 2, seq=2)) == (200, ["spooled"])
        site.process.kill()
        site.process.wait()
    trio.spawn("serve", "--listen", f"{trio.host}:{PORT + 1}", *options)
    eventually(lambda: values_since(trio, start) == [1, 2])


def test_nothing_is_accepted_that_the_spool_has_no_room_for(trio: Cluster, tmp_path: Path) -> None:
    (tmp_path / "file").touch()
    site = Site(trio, "--allow-writes", "--spool", str(tmp_path / "file"), "--slot", "site")
    assert post_records(site, record("a", 1)) == (200, ["saved"])
    with stalled(trio):
        assert post_records(site, record("a", 2))[0] == 503


def test_an_input_that_ends_in_an_outage_is_sent_by_the_next_run(trio: Cluster,
                                                                 tmp_path: Path) -> None:
    start, arguments = now(), ["--slot", "job", "--spool", tmp_path / "spool"]
    writer = Script(trio, *arguments)
    eventually(lambda: writer.write(record("a", 0, seq=1))["status"] == "saved")
    with stalled(trio):
        writer.send(record("a", 1, seq=2))
        assert writer.process.stdin
        print('{"sensor": "a", "val', end="", file=writer.process.stdin, flush=True)
        writer.process.terminate()
        assert [writer.answer()["status"] for _ in range(2)] == ["spooled", "invalid"]
        assert writer.process.wait(PATIENCE_S) == 9
    assert write(trio, args=arguments) == []
    assert values_since(trio, start) == [0, 1]


def test_a_new_sensor_and_a_start_wait_out_an_outage(trio: Cluster, tmp_path: Path) -> None:
    def start(slot: str) -> Script:
        return Script(trio, "--slot", slot, "--spool", tmp_path / "spool", wait="1s")

    trio("dataset", "set", "live", "--lateness", "1h")
    running = start("running")
    running.write(record("a"))
    with stalled(trio):
        running.send(record("new", time=now()))
        starting = start("starting")
        starting.send(record("b"))
        for writer in running, starting:
            assert writer.process.stderr
            assert any("write_waits" in line for line in writer.process.stderr)
    assert {running.answer()["status"], starting.answer()["status"]} <= {"saved", "spooled"}
    trio("dataset", "set", "live", "--lateness", "2ms")
    eventually(lambda: len(picture(trio, now())) == 3)


def test_the_frontier_still_waits_for_a_sensor_that_only_the_spool_names(trio: Cluster,
                                                                         tmp_path: Path) -> None:
    trio("dataset", "set", "live", "--lateness", "1h")
    arguments = ["--slot", "job", "--spool", tmp_path / "spool"]
    first = Script(trio, *arguments)
    first.write(record("a"))
    at = now()
    with stalled(trio):
        assert first.write(record("a"))["status"] == "spooled"
        first.process.kill()
    second = Script(trio, *arguments)
    eventually(lambda: not list((tmp_path / "spool").glob("*/*.spool")))
    time.sleep(6)  # A gateway waits 5 s for its sources to take such a sensor on.
    assert second.write(record("a", time=at))["status"] != "late"


PYTHON_WRITER = """
import os, sys, freezeframe
writer = freezeframe.connect(sys.argv[1]).writer(slot="study", spool=sys.argv[2])
print(writer.append("a", {"v": 0}).stamp, flush=True)
input()
assert writer.append("a", {"v": 1}).status == "spooled"
writer.append_many("a", {"v": [2, 3]})
writer.flush()
os._exit(0)
"""


def test_python_keeps_what_it_has_flushed(trio: Cluster, tmp_path: Path) -> None:
    start = now()
    with subprocess.Popen([sys.executable, "-c", PYTHON_WRITER, trio.file, tmp_path / "spool"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          env={**trio.env, "PYTHONPATH": str(FOLDER)}) as killed:
        assert killed.stdout and killed.stdout.readline()
        with stalled(trio):
            killed.communicate(b"\n", timeout=PATIENCE_S)
        assert killed.returncode == 0
    with ff.connect(trio.file).writer(slot="study", spool=tmp_path / "spool") as writer:
        assert writer.lost_span
        writer.append("a", {"v": 4})
    assert values_since(trio, start) == [0, 1, 2, 3, 4]


def test_what_cannot_work_is_refused(trio: Cluster, tmp_path: Path) -> None:
    import_text(trio, "a.csv", "time,v\n2024-01-01T00:00:00Z,1\n", "--dataset", "old",
                "--keep-open")
    folder = str(tmp_path)
    for command, why in ((["write", "--spool", folder], "needs a slot"),
                         (["write", "--slot", "a", "--dataset", "old"], "is an archive"),
                         (["write", "--precision", "s"], "--format line"),
                         (["serve", "--slot", "a"], "needs --spool"),
                         (["serve", "--spool", folder], "--allow-writes")):
        assert why in trio(*command, expect=2).stderr
