"""The cluster holds the span around each firing of a trigger, by itself."""

import json
import shutil
from pathlib import Path

from harness import Cluster, eventually
from triggering import add, await_firings, listed, pulse
from usage import (EXPIRED, MS, MakeCluster, Script, digest, nanos, place, record, rows, save,
                   shifted, sleep_until, write)


def test_a_span_outlives_the_retention_with_no_admin_at_hand(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)
    assert "cannot fire until" in add(cluster, "abs(v) > 5", "300ms", "200ms")
    (cluster.dir / "certs/reader.pem").unlink()
    admin = (cluster.dir / "certs/admin.pem").rename(cluster.dir / "locked-away.pem")
    own = (cluster.dir / "certs/writer.pem").rename(cluster.dir / "own.pem")
    cluster.env["FREEZEFRAME_CERT"] = str(own)
    stamp = save(cluster, "a", -7)
    await_firings(cluster, [stamp])
    [hold], [firing] = listed(cluster)["holds"], listed(cluster)["firings"]
    assert (nanos(stamp) - nanos(hold["from"]), nanos(hold["to"]) - nanos(stamp)) == (300 * MS,
                                                                                      200 * MS)
    assert (firing["sensor"], firing["value"], firing["hold"]) == ("a", 7, hold["id"])
    cluster("dataset", "set", "live", "--retention", "2s", "--yes",
            env={**cluster.env, "FREEZEFRAME_CERT": str(admin)})
    eventually(lambda: digest(cluster, shifted(stamp, 300 * MS)) == EXPIRED)
    assert [each["values"]
            for each in rows(cluster, "range", hold["from"], hold["to"])] == [{"v": -7}]


def test_none_is_missed_or_doubled_through_an_outage_and_restarts(cluster: Cluster) -> None:
    """The first three nodes have the directory, and so all the watchers."""
    place(cluster, "a", 1)
    add(cluster, after="10m")
    stamps = [pulse(cluster)]
    await_firings(cluster, stamps)
    script = Script(cluster)
    script.save("a", 0)
    for node in range(3):
        cluster.kill(node)
    stamps.append(script.save("a", 9))
    script.save("a", 0)
    script.close()
    cluster.up()
    stamps.append(pulse(cluster))
    cluster.down()
    cluster.up()
    stamps.append(pulse(cluster))
    cluster.kill(0)
    stamps.append(pulse(cluster))
    await_firings(cluster, stamps)
    [hold] = listed(cluster)["holds"]
    assert (nanos(hold["from"]), nanos(hold["to"])) == (nanos(stamps[0]) - 1,
                                                        nanos(stamps[-1]) + 600_000 * MS)


def test_a_rule_that_chatters_stops_at_its_bound_and_says_so(trio: Cluster) -> None:
    def warns() -> bool:
        return "holds all that it may" in trio("status", expect=None).stdout

    save(trio, "a", 0)
    add(trio)
    script = Script(trio)
    stamps = [script.save("a", value) for value in [9, 0] * 110][::2]
    eventually(warns)
    await_firings(trio, stamps[:100])
    assert listed(trio)["full"] and len(listed(trio)["holds"]) == 100
    for hold in range(1, 13):
        trio("hold", "drop", hold)
    last = script.save("a", 9)
    eventually(lambda: listed(trio)["firings"][-1]["stamp"] == last and not warns())


def test_mistakes_are_refused_and_a_drop_leaves_the_holds(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "60s", "--yes")
    save(trio, "a", 0)
    assert "^" in add(trio, "abs(v > 5", expect=2)
    assert "retention" in add(trio, before="60s", expect=2)
    add(trio)
    assert "already" in add(trio, expect=1)
    await_firings(trio, [pulse(trio)])
    assert "FIRED" in trio("trigger", "list", "high").stdout
    trio("trigger", "drop", "high")
    trio("trigger", "drop", "high", expect=1)
    eventually(lambda: not list(trio.dir.rglob("trigger-*")))
    assert [each["why"]
            for each in trio.json("hold", "list", "--json")["holds"]] == ["trigger high"]
    assert json.dumps(trio.json("audit", "--json")).count("v > 5") == 2


def test_a_node_that_was_down_past_the_retention_watches_again(trio: Cluster) -> None:
    def checked_through() -> int:
        return max((nanos(path.read_text()) for path in trio.data_dir(0).glob("trigger-*-1")),
                   default=0)

    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    save(trio, "a", 0)
    add(trio)
    trio.kill(0)
    stamp = save(trio, "a", 0)
    eventually(lambda: digest(trio, stamp) == EXPIRED)
    trio.up()
    stamp = save(trio, "a", 0)
    eventually(lambda: checked_through() > nanos(stamp))
    assert not listed(trio)["missed"]


def test_one_that_names_a_class_waits_for_no_other(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "1h")
    adding = ("trigger", "add", "high", "--where", "v > 5", "--before", "0s", "--after", "0s")
    assert "no class 'absent'" in trio(*adding, "--class", "absent", expect=1).stderr
    trio(*adding, "--class", "default")
    assert listed(trio)["classes"] == ["default"]
    await_firings(trio, [pulse(trio)])


def test_a_hold_with_nothing_before_has_the_record_that_fired(trio: Cluster) -> None:
    save(trio, "a", 0)
    add(trio, "v > 5", "0s", "200ms")
    await_firings(trio, [stamp := save(trio, "a", 7)])
    [hold] = listed(trio)["holds"]
    assert [each["stamp"] for each in rows(trio, "range", hold["from"], hold["to"])] == [stamp]


def test_a_firing_that_the_directory_has_lost_is_found_again(trio: Cluster) -> None:
    def has_saved_its_place(node: Path) -> bool:
        return any(each.read_text() > stamp for each in node.glob("trigger-*[0-9]"))

    save(trio, "a", 0)
    add(trio, "v > 5", "100ms", "100ms")
    trio.down()
    nodes = [trio.dir / f"node-{n}" for n in range(3)]
    copies = [shutil.copytree(node / "directory", f"{node}.copy") for node in nodes]
    trio.up()
    await_firings(trio, [stamp := save(trio, "a", 7)])
    eventually(lambda: all(map(has_saved_its_place, nodes)))
    trio.down()
    for node, copy in zip(nodes, copies):
        shutil.rmtree(node / "directory")
        shutil.move(copy, node / "directory")
    trio.up()
    await_firings(trio, [stamp])


def test_a_firing_keeps_the_name_of_its_instant(trio: Cluster) -> None:
    add(trio)
    first = pulse(trio, "a")
    trio("sensors", "a", "--rename", "b")
    await_firings(trio, [first, pulse(trio, "b")])
    assert [each["sensor"] for each in listed(trio)["firings"]] == ["a", "b"]


def test_one_with_late_records_fires_once_for_a_fault_in_a_backlog(trio: Cluster) -> None:
    def send_late(sensor: str, *values: tuple[int, int]) -> None:
        """Each is a value, and how many milliseconds after the first record it was."""
        answers = write(trio, *(record(sensor, value, time=shifted(first, after_ms * MS))
                                for value, after_ms in values))
        assert {each["status"] for each in answers} == {"late"}

    def fired(trigger: int) -> list[tuple[str, int]]:
        return [(each["sensor"], nanos(each["stamp"]) - nanos(first))
                for each in trio.json("trigger", "list", "--json")["triggers"][trigger]["firings"]]

    save(trio, "unwatched", 0)
    first = save(trio, "a", 0)
    add(trio, "abs(v) > 5", "10ms", "10ms", "--with-late", "--sensors", "a*")
    trio("trigger", "add", "final", "--where", "v > 5", "--before", "0s", "--after", "0s")
    sleep_until(first, 1)
    send_late("unwatched", (9, 50))
    send_late("a", (0, 100), (9, 200), (9, 300))
    eventually(lambda: fired(0) == [("a", 200 * MS)])
    trio.down()
    trio.up()
    send_late("a", (9, 400), (0, 500), (-9, 600), (0, 700))
    last = ("a", nanos(pulse(trio)) - nanos(first))
    eventually(lambda: last in fired(0) and fired(1) == [last])
    eventually(lambda: fired(0) == [("a", 200 * MS), ("a", 600 * MS), last])
    assert listed(trio)["with_late"]
    assert nanos(listed(trio)["holds"][0]["from"]) == nanos(first) + 190 * MS
