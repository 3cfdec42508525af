"""After a forced recovery, every instant has its old answer or is `lost`."""

import json
import re
import signal
import time
from typing import Any

import pytest
from harness import Cluster, eventually
from nodes import kill_nodes, settle, start_nodes
from python_package import freezeframe
from usage import (HOLD_LEAD, MS, MakeCluster, digest, digests, import_text, loaded, nanos, now,
                   picture, place, rows, save, shifted, sleep_until)

LOST = "exit 4"


def recover(cluster: Cluster) -> list[tuple[str, str]]:
    """Gives the spans that it lost."""
    done = cluster.json("recover", "--trust-disks", "--yes", "--json")
    return [(span["after"], span["through"]) for span in done["lost"]]


def assert_kept_or_lost(cluster: Cluster, instant: str, old_digest: str,
                        lost: list[dict[str, str]]) -> None:
    """On each replica, it is refused if it is in one of those spans, and is otherwise the same."""
    is_lost = any(nanos(span["after"]) < nanos(instant) <= nanos(span["through"]) for span in lost)
    assert digests(cluster, instant) == [LOST if is_lost else old_digest] * 3


def test_a_stale_survivor_changes_no_answer(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2)
    place(cluster, "meter", 0)
    place(cluster, "breaker", 1)
    cluster("trigger", "add", "trip", "--where", "v > 5", "--before", "1s", "--after", "1s")
    before = save(cluster, "breaker", 0)
    old = digest(cluster, before)
    cluster("verify", "now")
    save(cluster, "breaker", 0)  # Each replica notes its frontier as the stream ends.
    cluster("verify", "now")
    cluster.kill(5, signal.SIGTERM)
    tripped = save(cluster, "breaker", 1)
    metered = save(cluster, "meter", 3)
    revision = now()
    rows(cluster, "at", before, "--with-late", "--revision", revision)
    kill_nodes(cluster, 3, 4)
    start_nodes(cluster, 5)

    warning = eventually(lambda: re.search(r"may lose every instant after (\S+),",
                                           cluster("recover", expect=8).stderr))
    [(after, through)] = recover(cluster)
    assert nanos(before) <= nanos(warning[1]) <= nanos(after) < nanos(tripped) < nanos(through)
    later = shifted(through, 1000)

    def check(target: Cluster) -> None:
        assert digests(target, before) == [old] * 3
        assert digests(target, tripped) == [LOST] * 3
        for read in (("at", through), ("range", before, later), ("summary", before, later),
                     ("gaps", before, later), ("events", before, later, "--where", "v > 0"),
                     ("at", before, "--with-late", "--revision", revision)):
            assert "a forced recovery gave up" in target(*read, expect=4).stderr
        assert picture(target, metered, "--sensors", "meter")[0]["values"] == {"v": 3}
        assert picture(target, before, "--with-late") == picture(target, before)
        assert "may be out of date: breaker" in target("at", later, "--sensors", "breaker").stderr
        target("extent")

    eventually(lambda: cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])
    check(cluster)
    with pytest.warns(freezeframe.DataWarning, match="may be out of date: breaker"):
        freezeframe.connect(cluster.file).at(nanos(later), sensors="breaker")
    fired = save(cluster, "breaker", 9)
    eventually(lambda: fired in cluster("hold", "list", "--json").stdout
               or cluster.json("trigger", "list", "--json")["triggers"][0]["firings"])
    cluster("dataset", "set", "live", "--retention", "1d")
    cluster("backup", "--to", vault := cluster.dir / "vault")
    cluster.down()
    cluster.up()
    check(cluster)
    restored = make_cluster(groups=1)
    restored("restore", "--from", vault)
    check(restored)


def test_a_span_that_crosses_a_loss_can_be_read_with_a_gap(make_cluster: MakeCluster) -> None:
    def read(command: str, *args: object) -> list[Any]:
        done = cluster(command, *args, "--allow-lost", "--json")
        assert "lost instants were read as a gap" in done.stderr
        return [json.loads(line) for line in done.stdout.splitlines()]

    cluster = make_cluster(groups=2)
    place(cluster, "meter", 0)
    place(cluster, "breaker", 1)
    start = now()
    for sensor in "meter", "breaker", "breaker":
        save(cluster, sensor, 1)
        cluster("verify", "now")
    cluster.kill(5, signal.SIGTERM)
    save(cluster, "breaker", 2)
    inside = save(cluster, "meter", 3)  # Its group still has this one.
    kill_nodes(cluster, 3, 4)
    start_nodes(cluster, 5)
    [(after, through)] = recover(cluster)
    eventually(lambda: cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])
    sleep_until(through, 0.01)
    save(cluster, "meter", 4)
    end = save(cluster, "breaker", 5)

    sides = rows(cluster, "range", start, after) + rows(cluster, "range", through, end)
    values = [each["values"]["v"] for each in sides]
    assert values[:2] == [1, 1] and values[-2:] == [4, 5]
    assert read("range", start, end) == read("range", start, end, "--with-late") == sides
    assert read("range", inside, end) == sides[-2:] and read("range", start, inside) == sides[:-2]
    assert [each["values"]["w"] for each in read("range", start, end, "--derive", "w = -v")] == [
        -value for value in values]
    assert sum(each["count"] for each in read("summary", start, end, "--points", 7)) == len(sides)
    for first in start, inside:
        assert [each["value"] for each in read("events", first, end, "--where", "v > 1")] == [4, 5]
    read("gaps", inside, end)
    with pytest.warns(freezeframe.DataWarning, match="read as a gap"):
        store = freezeframe.connect(cluster.file)
        table = store.range(nanos(start), nanos(end), allow_lost=True).to_pandas()
    assert list(table["v"]) == values
    cluster("range", start, end, expect=4)


def test_a_hold_that_begins_in_a_loss_can_be_read_with_a_gap(cluster: Cluster) -> None:
    def answers() -> list[Any]:
        return [rows(cluster, *read, *span, "--allow-lost") for read in (
            ["gaps"], ["events", "--where", "v > 1"], ["range", "--every", "1ms"])]

    for group, sensor in enumerate(["meter", "breaker"]):
        place(cluster, sensor, group)
        last = save(cluster, sensor, 1)
    cluster("verify", last)
    kill_nodes(cluster, 3, 4)
    sleep_until(now(), 1)
    [(after, through)] = recover(cluster)
    eventually(lambda: cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])
    sleep_until(through, 0.01)
    save(cluster, "meter", 4)
    span = shifted(through, -MS), save(cluster, "breaker", 5)
    assert nanos(span[0]) - HOLD_LEAD > nanos(after)
    hold = cluster.json("hold", "add", *span, "--why", "a fault", "--json")
    assert (hold["id"], nanos(hold["from"])) == (1, nanos(span[0]))
    before = answers()
    assert [each["value"] for each in before[1]] == [4, 5]

    cluster("dataset", "set", "live", "--retention", "1s", "--yes")
    later = now(1)
    eventually(lambda: all(
        cluster("at", later, "--sensors", sensor, expect=None).returncode == 4
        for sensor in ("meter", "breaker")))
    assert answers() == before
    assert cluster.json("hold", "list", "--json")["holds"] == [hold]


def test_the_mark_needs_no_directory(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    cluster("replace", "--after", "never")
    save(cluster, "breaker", 0)
    cluster.kill(2)
    tripped = save(cluster, "breaker", 1)
    kill_nodes(cluster, 0, 1)
    start_nodes(cluster, 2)
    assert len(recover(cluster)) == 1
    assert digest(cluster, tripped) == LOST


def test_two_replicas_keep_what_came_after_their_restart(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    cluster("replace", "--after", "never")
    loaded(cluster, sensors=2, rate=100)
    settle(cluster)
    cluster.kill(0)
    cluster.reset(1)
    start_nodes(cluster, 1)
    eventually(lambda: "cannot be shown" in cluster("status", expect=None).stdout)
    time.sleep(0.5)
    start = now()
    time.sleep(1)

    [(_, through)] = recover(cluster)
    assert nanos(through) < nanos(start)
    assert len(rows(cluster, "range", start, shifted(start, 10**9))) in range(198, 203)


def test_an_open_archive_is_not_forced(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=2)
    for name, more in ("whole", ()), ("open", ("--keep-open",)):
        import_text(cluster, f"{name}.csv", "time,v\n2026-01-01T00:00:00Z,1\n", "--dataset", name,
                    *more)
    old = digest(cluster, "now", "--dataset", "whole")
    settle(cluster)
    for node in cluster.nodes:
        cluster.reset(node)
    start_nodes(cluster, 0, 2, 4)
    done = cluster("recover", "--trust-disks", "--yes", expect=5)
    assert "it is not finished, so it cannot be forced" in done.stderr
    assert digest(cluster, "now", "--dataset", "whole") == old
