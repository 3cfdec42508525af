"""Events, gaps and notices of a sensor are right whichever groups it has been in."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from harness import PROGRAM, Cluster, pause_process
from namespaces import dropping
from nodes import settle
from usage import (MS, SECOND, Script, import_text, nanos, now, picture, place, record, rows,
                   shifted)


def changes_in(records: list[Any]) -> list[tuple[str, bool]]:
    """Of a boolean that was false before."""
    values = [each["values"]["v"] for each in records]
    return [(each["stamp"], value)
            for each, value, last in zip(records, values, [False, *values]) if value != last]


def events(cluster: Cluster, *span: object) -> list[tuple[str, bool]]:
    return [(each["stamp"], each["value"]) for each in rows(cluster, "events", *span)]


def gaps(cluster: Cluster, *span: object) -> list[tuple[str, str]]:
    found = rows(cluster, "gaps", *span, "--sensors", "relay")
    return [(each["from"], each["to"]) for each in found]


def test_events_follow_a_move_and_a_move_back(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--lateness", "2s")
    place(cluster, "relay", 0, "v:bool")
    script, start = Script(cluster), now()

    def report(tripped: bool, seconds: float) -> None:
        for _ in range(int(seconds * 20)):
            script.save("relay", tripped, time=now())
            time.sleep(0.05)

    report(True, 1)
    cluster("sensors", "relay", "--move-to", 1)
    report(True, 4)
    report(False, 1)
    cluster("sensors", "relay", "--move-to", 0)
    report(False, 0.3)
    script.close()  # So the next record is the first one back home.
    script = Script(cluster)
    script.save("relay", False, time=now())
    time.sleep(4)
    report(True, 1)
    end = now()
    script.close()

    assert events(cluster, start, end) == changes_in(rows(cluster, "range", start, end))


def test_events_with_late_records_follow_a_move(cluster: Cluster) -> None:
    place(cluster, "relay", 0, "v:bool")
    script = Script(cluster)
    script.save("relay", False)
    cluster("sensors", "relay", "--move-to", 1)
    script.keep_saving(3, "relay", value=False)
    stamps = []
    for _ in range(5):
        stamps.append(script.save("relay", False))
        time.sleep(0.1)
    script.close()
    trip = f"time,v\n{nanos(stamps[2]) + 50 * MS},true\n"  # A recorder caught it between two.
    import_text(cluster, "relay.csv", trip, "--amend", "live")

    span = shifted(stamps[0], -1), stamps[-1], "--with-late"
    changes = changes_in(rows(cluster, "range", *span))
    assert len(changes) == 2
    assert events(cluster, *span) == changes


def test_a_gap_of_a_moved_sensor_ends_when_it_reports_again(cluster: Cluster) -> None:
    for name in "relay", "other":
        place(cluster, name, 0)
    script = Script(cluster)
    script.keep_saving(2, "other", "relay")
    cluster("sensors", "relay", "--move-to", 1)
    script.keep_saving(3, "other", "relay")
    start = now()
    pause_process(script.process.pid)  # For longer than its grace.
    time.sleep(1)
    script.process.send_signal(signal.SIGCONT)
    script.keep_saving(2, "other", "relay")
    back = now()
    script.keep_saving(2, "other", "relay")
    end = now()
    script.close()

    assert gaps(cluster, back, end) == []
    assert len(gaps(cluster, shifted(start, -SECOND), end)) == 1


def test_an_older_late_record_of_a_moved_sensor_gives_no_notice(cluster: Cluster) -> None:
    place(cluster, "pmu", 0)
    script = Script(cluster)
    first, second = script.save("pmu", 1), script.save("pmu", 2, time=now(0.05))
    time.sleep(0.1)
    cluster("sensors", "pmu", "--move-to", 1)
    script.keep_saving(2.5, "pmu", value=3)
    assert script.write(record("pmu", 9, time=shifted(first, MS)))["status"] == "late"
    script.close()

    assert picture(cluster, second, "--with-late")[0]["values"] == {"v": 2}
    assert cluster("at", second, "--sensors", "pmu").stderr == ""


APART = 4242  # The group id of the processes that are to be cut off, which marks their packets.


@contextlib.contextmanager
def cut_off_with_node_3(cluster: Cluster, script: Script) -> Iterator[None]:
    """The script and node 3 reach neither node 4 nor node 5, and nobody else reaches node 3."""
    inside = cluster.pid(3), script.process.pid
    near, *far = (cluster.address(node)[1] for node in (3, 4, 5))
    ports = set()
    for line in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines():
        own, peer = (int(end.rsplit(":")[1]) for end in line.split()[3:5])
        if peer in (far if any(f"pid={pid}," in line for pid in inside) else [near]):
            ports.add(str(own))
    with dropping(f"tcp dport {{ {', '.join(ports)} }}",
                  f"meta skgid {APART} tcp dport {{ {far[0]}, {far[1]} }}",
                  f"meta skgid {os.getgid()} tcp dport {near}"):
        yield


def test_a_move_that_was_never_delivered_ends_no_gap(isolated: Cluster) -> None:
    isolated.kill(3)
    subprocess.run([PROGRAM, "local", "up", "--dir", isolated.dir], env=isolated.env, group=APART,
                   check=True, capture_output=True)
    settle(isolated)
    for name in "relay", "other":
        place(isolated, name, 1)
    script, other = Script(isolated, group=APART), Script(isolated)
    for _ in range(50):
        script.save("relay")
        other.save("other")
        time.sleep(0.05)

    with cut_off_with_node_3(isolated, script):
        isolated("sensors", "relay", "--move-to", 0)
        for _ in range(50):
            script.send(record("relay"))
            other.send(record("other"))
            time.sleep(0.05)
        script.process.kill()
        time.sleep(0.5)
    time.sleep(5)

    span = now(-9), now(), "--replica"
    answers = [gaps(isolated, *span, replica) for replica in range(3)]
    assert answers[1]
    assert answers == [answers[1]] * 3
