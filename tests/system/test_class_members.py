"""A read of a class has the sensors that are in it at the read's instant, in every kind of read."""

import json
from typing import Any

from harness import Cluster
from nodes import paused
from triggering import add, await_firings
from usage import now, picture, record, rows, save, verdict, write

OLD, NEW = ("--class", "default"), ("--class", "remote")


def test_each_read_of_a_class_is_that_of_all_classes_for_its_sensors(trio: Cluster) -> None:
    def reads(end: str) -> list[tuple[str, ...]]:
        span = start, end
        return [("range", *span), ("range", *span, "--with-late"), ("range", *span, "--long"),
                ("range", *span, "--derive", "w = 2 * v"), ("range", *span, "--channels", "v"),
                ("summary", *span), ("events", *span, "--where", "v > 1"),
                ("events", *span, "--where", "2 * v > 2"), ("late", "@1", end), ("at", end),
                ("at", end, "--with-late"), ("at", end, "--sensors", "*"),
                ("at", end, "--derive", "w = 2 * v")]

    def ask(*read: str) -> list[Any]:
        found = rows(trio, *read)
        return list(found[0]["records"]) if read[0] == "at" else found

    trio("dataset", "set", "live", *NEW, "--lateness", "50ms")
    start = now()
    write(trio, *(record(name, v) for v in (1, 2) for name in ("stays", "silent", "busy")))
    write(trio, record("far", 2), args=NEW)
    assert verdict(trio, record("silent", 9, time=start)) == "late"
    before = now()
    trio("sensors", "silent", "busy", "--move-to-class", "remote")
    save(trio, "busy", 0)
    moved = save(trio, "busy", 3)
    trio("sensors", "busy", "far", "--move-to-class", "default")
    for end, members in ((before, {"far"}), (moved, {"far", "silent", "busy"}),
                         (now(), {"silent"})):
        for read in reads(end):
            whole = ask(*read)
            assert whole, read
            assert ask(*read, *NEW) == [row for row in whole if row["sensor"] in members], read
            assert ask(*read, *OLD) == [row for row in whole if row["sensor"] not in members], read


def test_a_subscription_and_a_trigger_follow_a_change_of_class(trio: Cluster) -> None:
    trio("dataset", "set", "live", *NEW, "--lateness", "50ms")
    write(trio, record("relay", 0), record("stays", 0))
    write(trio, record("far", 0), args=NEW)
    add(trio, "v > 1", "0s", "0s", *NEW)
    start = now()
    watches = [trio.spawn("watch", "--rate", 20, "--from", start, "--json", "--wait", "60s", *each)
               for each in (OLD, NEW)]
    trio("sensors", "relay", "--move-to-class", "remote")
    places: list[tuple[bool, ...]] = []
    while places[-5:] != [(False, True)] * 5:
        places.append(tuple(any(row["sensor"] == "relay"
                                for row in json.loads(watch.stdout.readline())["records"])
                            for watch in watches if watch.stdout))
    assert set(places) <= {(True, False), (False, True)} and places == sorted(places, reverse=True)
    save(trio, "stays", 5)
    await_firings(trio, [save(trio, "relay", 5)])


def test_a_class_needs_another_only_for_a_sensor_that_has_yet_to_report(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", *NEW, "--lateness", "50ms")
    groups = cluster.json("status", "--json")["groups"]
    [remote] = [group for group in groups if group["class"] == "remote"]
    away = next(group for group in groups if group["class"] == "default"
                and not set(remote["members"]) & set(group["members"]))
    cluster("sensors", "breaker", "--add", "v")
    cluster("sensors", "breaker", "--move-to", away["id"])
    save(cluster, "breaker", 1)
    cluster("sensors", "breaker", "--move-to-class", "remote")
    silent = now()
    save(cluster, "breaker", 2)
    arrived = now()
    assert [row["values"] for row in picture(cluster, silent, *NEW)] == [{"v": 1}]
    with paused(cluster, *away["members"]):
        assert [row["values"] for row in picture(cluster, "now", *NEW)] == [{"v": 2}]
        assert rows(cluster, "range", arrived, "now", *NEW) == []
        refusal = cluster("at", silent, *NEW, "--wait", "200ms", expect=None)
        assert refusal.returncode != 0 and "has changed class" in refusal.stderr
