"""The promises that a reader sees, on real processes, through the commands."""

import calendar
import contextlib
import csv
import io
import itertools
import json
import signal
import threading
import time
from collections.abc import Iterator
from typing import Any

import pytest
from harness import Cluster, eventually, pause_process

LONG = ("--wait", "60s")  # For reads that must succeed, however busy the machine is.
SENSORS = [f"{side}/relay-{n}" for side in ("north", "south") for n in range(3)]

Record = dict[str, Any]


def write(cluster: Cluster, records: list[Record], expect: int = 0) -> list[Record]:
    lines = "".join(json.dumps(record) + "\n" for record in records)
    output = cluster.run("write", input=lines, expect=expect).stdout
    return [json.loads(line) for line in output.splitlines()]


def save(cluster: Cluster, sensor: str, **values: Any) -> str:
    return str(write(cluster, [{"sensor": sensor, "values": values}])[0]["stamp"])


def json_lines(cluster: Cluster, *args: object) -> list[Record]:
    return [json.loads(line) for line in cluster.run(*args, "--json").stdout.splitlines()]


def values_in(picture: Record) -> dict[str, Any]:
    return {record["sensor"]: record["values"] for record in picture["records"]}


def shown(cluster: Cluster, at: str, *options: object) -> dict[str, Any]:
    return values_in(cluster.json("at", at, "--json", *LONG, *options))


def raw(cluster: Cluster, *args: object) -> bytes:
    return bytes(cluster.run(*args, "--format", "raw", *LONG, text=False).stdout)


def nanos(stamp: str) -> int:
    whole = time.strptime(stamp[:19], "%Y-%m-%dT%H:%M:%S")
    return calendar.timegm(whole) * 10**9 + int(stamp[20:29])


class Stream:
    """Writes to every sensor until it is stopped, and keeps (stamp, sensor, n) of each record."""

    def __init__(self, cluster: Cluster) -> None:
        self.saved: list[tuple[str, str, int]] = []
        self.refused: list[Record] = []
        self._process = cluster.spawn("write")
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _run(self) -> None:
        stdin, stdout = self._process.stdin, self._process.stdout
        assert stdin and stdout
        for n in itertools.takewhile(lambda _: not self._stop.is_set(), itertools.count()):
            stdin.writelines(json.dumps({"sensor": s, "values": {"n": n}}) + "\n" for s in SENSORS)
            stdin.flush()
            for sensor in SENSORS:
                answer = json.loads(stdout.readline())
                if answer["status"] == "saved":
                    self.saved.append((answer["stamp"], sensor, n))
                else:
                    self.refused.append(answer)
        stdin.close()

    def go_on(self) -> str:
        """Waits for some more records to be saved, and gives the stamp of one."""
        count = len(self.saved) + 20 * len(SENSORS)
        eventually(lambda: len(self.saved) > count)
        return self.saved[count][0]

    def stop(self) -> None:
        self._stop.set()
        self._thread.join(60)
        assert self._process.wait(60) == 0 and not self.refused

    def picture(self, at: str) -> dict[str, Any]:
        return {sensor: {"n": n} for stamp, sensor, n in self.saved if stamp <= at}


@contextlib.contextmanager
def streaming(cluster: Cluster) -> Iterator[Stream]:
    stream = Stream(cluster)
    yield stream
    stream.stop()


def test_a_picture_holds_exactly_the_records_at_or_before_its_instant(cluster: Cluster) -> None:
    first, second = save(cluster, "relay-7", tripped=0), save(cluster, "relay-7", tripped=1)
    assert shown(cluster, f"@{nanos(first) - 1}") == {}
    assert shown(cluster, first) == {"relay-7": {"tripped": 0}}
    assert shown(cluster, f"@{nanos(second) - 1}") == {"relay-7": {"tripped": 0}}
    picture = cluster.json("at", second, "--format", "json", *LONG)
    assert picture["at"] == second
    [record] = picture["records"]
    assert record.keys() == {"sensor", "stamp", "time", "state", "flags", "values"}
    assert (record["stamp"], record["state"], record["values"]) == (second, "ok", {"tripped": 1})
    assert shown(cluster, "stable", "--sensors", "relay-*") == {"relay-7": {"tripped": 1}}
    assert second in cluster.run("at", second[11:-1], "--tz", "UTC", "--wait", "0").stdout


def test_a_late_record_is_rejected_and_changes_no_answer(cluster: Cluster) -> None:
    stamp = save(cluster, "relay-7", tripped=0)
    at = cluster.json("at", "now", "--json", *LONG)["at"]
    before = raw(cluster, "at", at), cluster.run("digest", at).stdout
    [answer] = write(cluster, [{"sensor": "relay-7", "time": at, "values": {"tripped": 1}}], 9)
    assert answer["status"] == "late" and answer["error"]
    assert (raw(cluster, "at", at), cluster.run("digest", at).stdout) == before
    assert [r["stamp"] for r in json_lines(cluster, "range", "@0", "now", *LONG)] == [stamp]
    [late] = eventually(lambda: json_lines(cluster, "late"))
    assert (late["time"], late["reason"], late["values"]) == (at, "late", {"tripped": 1})
    assert json_lines(cluster, "late", "@0", stamp) == []


@pytest.mark.parametrize("read", ["at", "digest", "verify", "range @0", "summary @0"])
def test_an_unstable_read_waits_and_is_refused_with_no_output(cluster: Cluster, read: str) -> None:
    save(cluster, "relay-7", tripped=0)
    began = time.monotonic()
    refused = cluster.run(*read.split(), "now+1h", "--wait", "400ms", expect=3)
    assert time.monotonic() - began >= 0.4
    assert refused.stdout == "" and "unstable" in refused.stderr
    assert cluster.run(*read.split(), "now+1h", "--wait", "0", "--json", expect=3).stdout == ""
    began = time.monotonic()
    assert cluster.run(*read.split(), "now+300ms", *LONG).stdout
    assert time.monotonic() - began >= 0.3


def test_a_group_without_a_majority_gives_no_partial_picture(cluster: Cluster) -> None:
    at = save(cluster, "relay-7", tripped=0)
    before = raw(cluster, "at", at)
    assert raw(cluster, "at", at, "--replica", 2) == before
    with cluster.paused(3), cluster.paused(4):
        assert cluster.run("at", "now+200ms", "--wait", "500ms", expect=3).stdout == ""
        assert raw(cluster, "at", at) == before
        with cluster.paused(5):
            assert cluster.run("at", at, expect=5).stdout == ""
    assert shown(cluster, "now") == {"relay-7": {"tripped": 0}}


@pytest.mark.parametrize("fault", ["pause", "kill", "wipe"])
def test_answers_go_on_through_a_fault_and_keep_their_bytes(cluster: Cluster, fault: str) -> None:
    pictures: dict[str, dict[str, Any]] = {}
    answers: dict[str, bytes] = {}

    def read_live() -> None:
        picture = cluster.json("at", "now", "--json", *LONG)
        pictures[picture["at"]] = values_in(picture)
        answers[picture["at"]] = raw(cluster, "at", picture["at"])

    with streaming(cluster) as stream:
        for position in range(3):
            stream.go_on()
            read_live()
            for node in (position, 3 + position):
                getattr(cluster, fault)(node)
            stream.go_on()
            read_live()
            assert all(raw(cluster, "at", at) == answer for at, answer in answers.items())
            if fault == "pause":
                cluster.resume(position)
                cluster.resume(3 + position)
            cluster.up()
            cluster.run("verify", stream.go_on(), *LONG)

    assert pictures == {at: stream.picture(at) for at in pictures}
    for replica in range(3):
        assert answers == {at: raw(cluster, "at", at, "--replica", replica) for at in answers}
        stored = json_lines(cluster, "range", "@0", "now", "--replica", replica, *LONG)
        assert [r["stamp"] for r in stored] == sorted(stamp for stamp, _, _ in stream.saved)
        assert {(r["stamp"], r["sensor"], r["values"]["n"]) for r in stored} == set(stream.saved)


def test_a_chosen_replica_is_the_only_one_asked(cluster: Cluster) -> None:
    at = save(cluster, "relay-7", tripped=0)
    digest = cluster.json("digest", at, "--json", *LONG)["digest"]
    cluster.run("at", at, "--replica", 1, *LONG)  # The other group's may trail its peers.
    cluster.kill(4)
    assert "node 4" in cluster.run("at", at, "--replica", 1, "--wait", "0", expect=5).stderr
    assert cluster.run("verify", at, digest, "--wait", "100ms", expect=5).stdout == ""
    waiting = cluster.spawn("digest", at, "--replica", 1, *LONG)
    cluster.up()
    assert waiting.communicate(timeout=90)[0].split() == [digest, at]


def test_verify_compares_with_a_cited_digest(cluster: Cluster) -> None:
    first, second = save(cluster, "relay-7", tripped=0), save(cluster, "relay-7", tripped=1)
    line = cluster.run("digest", first, *LONG).stdout
    report = cluster.json("verify", first, *line.split(), "--json", *LONG)
    assert report["agree"] and [r["records"] for r in report["replicas"]] == [1, 1, 1]
    assert report["digest"] in cluster.run("verify", second, line, *LONG, expect=7).stderr
    cluster.run("verify", first, "abc", expect=2)


def test_ranges_and_summaries_take_a_selection_and_exact_edges(cluster: Cluster) -> None:
    with streaming(cluster) as stream:
        start, end = stream.go_on(), stream.go_on()
    wanted = {r for r in stream.saved if start < r[0] <= end and r[1].startswith("north/")}
    span = (start, end, "--sensors", "north/*", *LONG)
    rows = csv.DictReader(io.StringIO(cluster.run("range", *span, "--format", "csv").stdout))
    assert {(row["stamp"], row["sensor"], int(row["n"])) for row in rows} == wanted
    assert len({raw(cluster, "range", start, end, "--replica", n) for n in range(3)}) == 1

    windows = json_lines(cluster, "summary", *span, "--points", 4)
    assert sum(window["count"] for window in windows) == len(wanted)
    for w in windows:
        values = [n for at, name, n in wanted if name == w["sensor"] and w["from"] < at <= w["to"]]
        assert (w["count"], w["min"], w["mean"], w["max"]) == (
            len(values), min(values), sum(values) / len(values), max(values))


@pytest.mark.parametrize("read", [("at",), ("range", "now-1m")])
def test_a_glob_takes_in_a_sensor_that_comes_while_it_waits(
        cluster: Cluster, read: tuple[str, ...]) -> None:
    save(cluster, "north/old", amps=1)
    args = (*read, f"@{time.time_ns() + 2 * 10**9}", "--sensors", "north/*", "--json", *LONG)
    waiting = cluster.spawn(*args)
    time.sleep(0.5)  # If it has not begun by then, the test is weaker but still right.
    save(cluster, "north/new", amps=2)
    assert waiting.communicate()[0] == cluster.run(*args).stdout


def test_a_glob_is_refused_if_the_catalogue_is_known_to_be_old(cluster: Cluster) -> None:
    cluster.run("dataset", "create", "first")
    cluster.run("dataset", "create", "west")  # On nodes 3 to 5, away from the directory.
    west = ("--dataset", "west")
    cluster.run("write", *west, input='{"sensor": "north/old", "values": {"amps": 1}}')
    watch = cluster.spawn("watch", *west, "--sensors", "north/*", "--every", "1s", "--json", *LONG)
    assert watch.stdout is not None and watch.stdout.readline()
    pause_process(watch.pid)
    new = cluster.json("write", *west, input='{"sensor": "north/new", "values": {"amps": 2}}')
    for node in range(3):
        cluster.kill(node)
    watch.send_signal(signal.SIGCONT)
    for line in watch.stdout:
        assert json.loads(line)["at"] < new["stamp"]
    assert watch.wait() == 5


def test_watch_skips_no_instant(cluster: Cluster) -> None:
    with streaming(cluster) as stream:
        stream.go_on()
        pictures = json_lines(cluster, "watch", "--every", "5ms", "--count", 40)
    instants = [nanos(picture["at"]) for picture in pictures]
    assert instants == [instants[0] + 5_000_000 * n for n in range(40)]
    for picture in pictures:
        assert values_in(picture) == stream.picture(picture["at"])


def test_awkward_names_and_numbers_survive_each_format(cluster: Cluster) -> None:
    name, values = '=SUM(A1,"é")', {"+x": 0.1 + 0.2, "time": -5e-324}
    at = save(cluster, name, **values)
    assert shown(cluster, at, "--sensors", name) == {name: values}
    [row] = csv.DictReader(io.StringIO(cluster.run("at", at, "--format", "csv").stdout))
    assert (row["at"], row["sensor"]) == (at, "'" + name)
    assert [float(row["'+x"]), float(row["values.time"])] == list(values.values())


def test_bad_arguments_name_their_cause(cluster: Cluster) -> None:
    for args, code, cause in [
        (("at", "yesterday"), 2, "not an instant"),
        (("at", "2026-11-01 01:30:00", "--tz", "America/New_York"), 2, "twice"),
        (("at", "now", "--wait", "5"), 2, "unit"),
        (("at", "now", "--replica", "3"), 2, "--replica"),
        (("at", "now", "--tag", "north"), 2, "KEY=VALUE"),
        (("at", "now", "--sensors", "nobody"), 1, "no sensor"),
        (("at", "now", "--dataset", "nowhere"), 1, "nowhere"),
        (("range", "now", "now-1s"), 2, "after its end"),
    ]:
        refused = cluster.run(*args, expect=code)
        assert refused.stdout == "" and cause in refused.stderr
