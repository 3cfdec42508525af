"""`write`, on a cluster of real processes."""

import json
import re
import signal
import subprocess
import time
from typing import Any

from harness import Cluster, eventually, pause_process

Json = dict[str, Any]


def record(sensor: str, value: object = 1, **fields: object) -> Json:
    return {"sensor": sensor, "values": {"x": value}, **fields}


def write(cluster: Cluster, *lines: Json | str, expect: int = 0,
          dataset: str = "live") -> list[Json]:
    text = "".join((line if isinstance(line, str) else json.dumps(line)) + "\n" for line in lines)
    done = cluster.run("write", "--dataset", dataset, input=text, expect=expect)
    return [json.loads(line) for line in done.stdout.splitlines()]


def ask(writer: subprocess.Popen[str], line: Json) -> Json:
    assert writer.stdin and writer.stdout
    print(json.dumps(line), file=writer.stdin, flush=True)
    answer: Json = json.loads(writer.stdout.readline())
    return answer


def statuses(answers: list[Json]) -> list[str]:
    return [answer["status"] for answer in answers]


def picture(cluster: Cluster, at: str) -> dict[str, Json]:
    rows = cluster.json("at", at, "--format", "json", "--wait", "60s")["records"]
    return {row["sensor"]: row for row in rows}


def stored(cluster: Cluster) -> list[Json]:
    done = cluster.run("range", "now-1h", "now", "--format", "json", "--wait", "60s")
    return [json.loads(line) for line in done.stdout.splitlines()]


def test_each_line_is_answered_in_order_and_bad_ones_harm_no_other(cluster: Cluster) -> None:
    answers = write(
        cluster, record("a", 1), "not json", record("a", 2, time="2020-01-01T00:00:00Z"),
        record("a", 3, time="2099-01-01T00:00:00Z"), record("a", 2**53 + 1), "",
        {"sensor": "a", "values": {"y": 1}}, record("a", 4, causes=["made-up"]), record("a", 5),
        expect=9)
    assert statuses(answers) == [
        "saved", "invalid", "late", "future", "invalid", "invalid", "invalid", "saved"]
    assert "line 2" in answers[1]["error"] and "line 7" in answers[5]["error"]
    assert [row["values"]["x"] for row in stored(cluster)] == [1, 5]
    assert "2020-01-01T00:00:00" in cluster.run("late").stdout
    # It shows the last verdict, and the late record's may follow the other's.
    assert re.search(r"a \(2 in all.*: a at (2020|2099)-01-01", cluster.run("status").stdout)


def test_a_late_record_changes_no_picture(cluster: Cluster) -> None:
    [first] = write(cluster, record("a", 1))
    before = picture(cluster, first["stamp"])
    [late] = write(cluster, record("a", 2, time=first["stamp"]), expect=9)
    assert late["status"] == "late" and "--lateness" in late["error"]
    assert picture(cluster, first["stamp"]) == before


def test_a_record_within_lateness_keeps_its_own_time(cluster: Cluster) -> None:
    cluster.run("dataset", "set", "live", "--lateness", "60s")
    taken = time.time_ns()
    time.sleep(0.3)
    [answer] = write(cluster, record("a", time=f"@{taken}"))
    assert answer["stamp"].endswith(f".{taken % 10**9:09}Z")


def test_a_rerun_after_a_crash_stores_each_record_once(cluster: Cluster) -> None:
    lines = [record(f"s{n % 7}", n, session=1, seq=n) for n in range(3000)]
    crashed = cluster.spawn("write")
    assert crashed.stdin and crashed.stdout
    crashed.stdin.write("".join(json.dumps(line) + "\n" for line in lines[:500]))
    crashed.stdin.flush()
    first = json.loads(crashed.stdout.readline())
    crashed.kill()
    answers = eventually(lambda: write(cluster, *lines))
    assert answers[0] == first
    assert sorted(row["values"]["x"] for row in stored(cluster)) == list(range(3000))
    assert statuses(write(cluster, record("s0", -1, session=1, seq=0), expect=9)) == ["conflict"]


def test_an_effect_follows_its_cause_from_another_writer(cluster: Cluster) -> None:
    relay, breaker = cluster.spawn("write"), cluster.spawn("write")
    ask(relay, record("relay", 0))
    ask(breaker, record("breaker", 0))

    def trip_ahead() -> Json:
        answer = ask(relay, record("relay", 1, time=f"@{time.time_ns() + 90_000_000}"))
        assert answer["status"] == "saved"
        return answer

    trip = eventually(trip_ahead)
    opened = ask(breaker, record("breaker", 1, causes=[trip["token"]]))
    assert opened["stamp"] >= trip["stamp"]
    assert picture(cluster, opened["stamp"])["relay"]["values"] == {"x": 1}
    late = ask(relay, record("relay", 2, time="2020-01-01T00:00:00Z"))
    assert ask(breaker, record("breaker", 2, causes=[late["token"]]))["status"] == "cause_rejected"


def test_a_token_of_another_dataset_is_no_cause(cluster: Cluster) -> None:
    cluster.run("dataset", "create", "past", "--archive")
    [foreign] = write(cluster, record("a", time="2020-01-01T00:00:00Z"), dataset="past")
    assert foreign["stamp"] == "2020-01-01T00:00:00.000000000Z"
    answers = write(cluster, record("a", causes=[foreign["token"]]), record("a"), expect=9)
    assert statuses(answers) == ["cause_rejected", "saved"]
    cluster.run("dataset", "finish", "past")
    write(cluster, record("a"), dataset="past", expect=8)


def test_a_stopped_script_does_not_hold_the_frontier(cluster: Cluster) -> None:
    script = cluster.spawn("write")
    ask(script, record("a", 1))
    pause_process(script.pid)
    assert picture(cluster, "now")["a"]["values"] == {"x": 1}
    script.send_signal(signal.SIGCONT)
    assert ask(script, record("a", 2))["status"] == "saved"


def test_nothing_is_called_saved_while_the_group_is_down(cluster: Cluster) -> None:
    script = cluster.spawn("write", "--wait", "3s")
    ask(script, record("a", 1))
    for node in cluster.nodes:
        cluster.kill(node)
    out, errors = script.communicate(json.dumps(record("a", 2)) + "\n")
    assert (script.returncode, out) == (5, "")
    assert "Line 2" in errors
