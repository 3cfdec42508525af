"""P12, judged with no timing: what would delay an answer lasts until that answer has come."""

import contextlib
import itertools
import json
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff

Send = Callable[..., int]


@contextlib.contextmanager
def busy_writer(cluster: Cluster, sensors: list[str]) -> Iterator[tuple[Send, list[Any]]]:
    """One `write`, which keeps its sensors by reporting all the time. Gives its answers too."""
    process = cluster.spawn("write", "--wait", "120s")
    answers: list[Any] = []
    turn, stopping, numbers = threading.Lock(), threading.Event(), itertools.count()

    def send(**record: object) -> int:
        """Gives how many records went before."""
        assert process.stdin
        with turn:
            print(json.dumps({"values": {"n": 1}, **record}), file=process.stdin, flush=True)
            return next(numbers)

    def report() -> None:
        for seq in itertools.takewhile(lambda _: not stopping.wait(0.02), itertools.count(1)):
            for sensor in sensors:
                send(sensor=sensor, seq=seq, session=2)

    def listen() -> None:
        answers.extend(json.loads(line) for line in process.stdout or () if line.endswith("\n"))

    (listener := threading.Thread(target=listen)).start()
    (reporter := threading.Thread(target=report)).start()
    try:
        yield send, answers
    finally:
        stopping.set()
        reporter.join()
        process.kill()
        listener.join()


def in_group_one(cluster: Cluster) -> list[str]:
    """Declares sensors, and gives two that start there."""
    for n in range(6):
        cluster("sensors", f"s{n}", "--add", "n", "--rate", 50)
    sensors = cluster.json("sensors", "--json")["sensors"]
    return [sensor["name"] for sensor in sensors if sensor["group"] == 1][:2]


def write(cluster: Cluster, **record: object) -> Any:
    return cluster.json("write", input=json.dumps({"values": {"n": 1}, **record}), expect=None)


@pytest.mark.parametrize("kind", ["retry", "late record", "late effect", "on-time effect"])
def test_only_an_on_time_record_holds_the_frontier(cluster: Cluster, kind: str) -> None:
    """Each waits for a group that is paused. The last shows that a held frontier is noticed."""
    cluster("dataset", "set", "live", "--lateness", "2s")
    cluster("sensors", "bystander", "--add", "n", "--rate", 50)
    moved, far = in_group_one(cluster)
    old = {"sensor": moved, "seq": 1, "time": f"@{time.time_ns()}"}
    write(cluster, **old)
    with ff.connect(cluster.file).writer() as writer:
        cause = writer.append(far, {"n": 1}).token  # It has no stamp, so it must be asked about.
    cluster("at", "now", "--wait", "60s")
    cluster("sensors", moved, "--move-to", 0)
    with busy_writer(cluster, [moved, "bystander"]) as (send, answers):
        eventually(lambda: len(answers) > 100)
        cluster("at", "now", "--wait", "60s")
        with cluster.paused(3), cluster.paused(4), cluster.paused(5):
            now = time.time_ns()
            records: dict[str, dict[str, object]] = {
                "retry": old,
                "late record": {**old, "seq": 2},
                "late effect": {**old, "seq": 2, "causes": [cause]},
                "on-time effect": {**old, "session": 3, "time": f"@{now}", "causes": [cause]}}
            before = send(**records[kind])
            held = kind == "on-time effect"
            cluster("at", f"@{now + 10**9}", "--sensors", "bystander",
                    "--wait", "5s" if held else "60s", expect=3 if held else 0)
            assert len(answers) <= before, "it did not wait for the paused group"
