"""The feed of changes gives every record once."""

import json
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from harness import PATIENCE_S, Cluster, eventually
from python_package import freezeframe as ff
from served import Site
from usage import MakeCluster, import_text, loaded, now, record, rows, save, verdict, write


def batches_in(text: str) -> list[tuple[list[Any], str]]:
    """Records with no cursor after them are no batch."""
    batches: list[tuple[list[Any], str]] = []
    records: list[Any] = []
    for line in map(json.loads, text[:text.rfind("\n") + 1].splitlines()):
        if "cursor" in line:
            batches.append((records, line["cursor"]))
            records = []
        else:
            records.append(line)
    return batches


def changes(cluster: Cluster, *args: object) -> tuple[list[Any], str]:
    """All the records up to the present, and the last cursor."""
    batches = batches_in(cluster("changes", *args, "--to", now(), "--json", "--wait", "60s").stdout)
    return [each for records, _ in batches for each in records], batches[-1][1]


def values(records: list[Any]) -> list[tuple[str, Any]]:
    return [(each["sensor"], each["values"]["v"]) for each in records]


def test_a_consumer_that_is_killed_gets_each_record_once(make_cluster: MakeCluster) -> None:
    def consume_for_a_while(part: int) -> None:
        start = ["--cursor", cursors[part]] if part in cursors else ["--from", first]
        consumer = cluster.spawn("changes", *start, "--partition", f"{part}/2", "--follow",
                                 "--json")
        assert consumer.stdout
        text = ""
        while not any(records for records, _ in batches_in(text)):
            text += "".join(consumer.stdout.readline() for _ in range(50))
            assert consumer.poll() is None, consumer.communicate()
        consumer.kill()
        for records, cursors[part] in batches_in(text + consumer.stdout.read()):
            kept[part] += records

    cluster, first = make_cluster(groups=1, spares=3), now()
    writer = loaded(cluster, sensors=8, rate=50)
    kept: list[list[Any]] = [[], []]
    cursors: dict[int, str] = {}
    events: list[Callable[[], object]] = [lambda: cluster("rebalance", "--add-groups", 1),
                                          lambda: cluster.kill(4), cluster.up, lambda: None]
    for event in events:
        consume_for_a_while(0)
        consume_for_a_while(1)
        event()
    writer.terminate()
    writer.wait(PATIENCE_S)
    end = now(0.2)
    for part in 0, 1:
        kept[part] += [each for each in rows(cluster, "changes", "--cursor", cursors[part], "--to",
                                             end, "--partition", f"{part}/2") if "sensor" in each]
    everything = rows(cluster, "range", first, end)
    for records in kept:
        own = {each["sensor"] for each in records}
        assert len(own) == 4 and records == [each for each in everything if each["sensor"] in own]
    assert sum(map(len, kept)) == len(everything)


def test_each_record_goes_by_the_name_of_its_own_instant(trio: Cluster) -> None:
    start = now()
    write(trio, record("in-a", 1), record("out-b", 2))
    before, cursor = changes(trio, "--from", start, "--sensors", "in-*")
    trio("sensors", "in-a", "--rename", "out-a")
    write(trio, record("out-a", 3), record("out-b", 4))
    trio("sensors", "out-b", "--rename", "in-b")
    write(trio, record("out-a", 5), record("in-b", 6))
    after, _ = changes(trio, "--cursor", cursor, "--sensors", "in-*")
    assert values(before + after) == [("in-a", 1), ("in-b", 6)]
    assert changes(trio, "--from", start, "--sensors", "in-*")[0] == before + after
    assert "in-a" in trio("changes", "--from", start, "--to", before[0]["stamp"],
                          "--sensors", "in-a").stdout


def test_a_late_record_comes_once_when_it_is_logged(cluster: Cluster) -> None:
    def write_late(sensor: str, value: int) -> None:
        assert verdict(cluster, record(sensor, value, time=f"2020-01-01T00:00:0{value}Z")) == "late"

    def more(*args: str) -> list[Any]:
        """It waits for the last record of the round, which no earlier one is logged after."""
        records: list[Any] = []
        while ("a", last) not in values(records):
            start = ["--cursor", cursors[args]] if args in cursors else ["--from", first]
            found, cursors[args] = changes(cluster, *start, "--with-late", *args)
            records += found
        return sorted((each["sensor"], each["values"]["v"], "late" in each["flags"])
                      for each in records)

    first = now()
    cursors: dict[tuple[str, ...], str] = {}
    save(cluster, "a", 0)
    write_late("only-late", 2)
    write_late("a", last := 1)
    assert verdict(cluster, record("a", 9, time=now(3600))) == "future"
    assert more("--sensors", "*") == [("a", 0, False), ("a", 1, True), ("only-late", 2, True)]
    assert more("--partition", "0/2") == [("a", 0, False), ("a", 1, True)]
    write_late("a", last := 3)
    assert more("--sensors", "*") == more("--partition", "0/2") == [("a", 3, True)]
    assert values(changes(cluster, "--from", first)[0]) == [("a", 0)]


def test_a_batch_may_end_within_one_instant(trio: Cluster) -> None:
    def read() -> list[Any]:
        """Each batch is of a new feed."""
        batches = [next(store.changes(start, to=end, wait="60s", with_late=True))]
        while sum(map(len, batches)) < 2 * count:
            cursor = batches[-1].cursor
            batches.append(next(store.changes(cursor=cursor, follow=True, with_late=True)))
        return [batch for batch in batches if len(batch)]

    count, store = 1100, ff.connect(trio.file)
    trio("dataset", "set", "live", "--lateness", "1h")
    start, blobs = now(), np.zeros(count, "V65536")
    with pytest.raises(ff.Rejected), store.writer() as writer:
        writer.declare("a", {"n": "int64", "blob": "V65536"})
        writer.append_many("a", {"n": np.arange(count), "blob": blobs}, time=now())
        writer.append_many("a", {"n": np.arange(count, 2 * count), "blob": blobs}, time=now(-7200))
    trio("dataset", "set", "live", "--lateness", "2ms")
    end = now()
    batches = read()
    assert len(batches) >= 3
    assert sorted(np.concatenate([batch["n"] for batch in batches])) == list(range(2 * count))


def test_a_cursor_is_refused_by_another_feed(trio: Cluster) -> None:
    def refusal(*args: object) -> str:
        done = trio("changes", "--dataset", "other", *args, expect=None)
        assert done.returncode != 0 and not done.stdout
        return str(done.stderr)

    trio("dataset", "create", "other")
    cursor = changes(trio, "--dataset", "other", "--from", now())[1]
    for other in ["--sensors", "a*"], ["--partition", "0/2"], ["--with-late"], ["--tag", "a=b"]:
        assert "is of a feed with other" in refusal("--cursor", cursor, *other)
    for damaged in cursor[:-2], cursor[:20] + cursor[20:].swapcase(), "x":
        assert "is not a cursor" in refusal("--cursor", damaged)
    assert "is empty" in refusal("--cursor", "", "--follow")
    assert "not both" in refusal("--cursor", cursor, "--from", "now")
    assert "K/N" in refusal("--from", "now", "--partition", "3/2")
    assert "derived" in refusal("--from", "now", "--derive", "a = v")
    assert "not_found" in refusal("--from", "now", "--sensors", "misspelt")
    trio("dataset", "drop", "other", "--yes")
    trio("dataset", "create", "other")
    assert "dropped or restored" in refusal("--cursor", cursor)


def test_what_has_expired_is_never_passed_over(trio: Cluster) -> None:
    start = now()
    at = save(trio, "a")
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: "expired" in trio("at", at, expect=None).stderr)
    for more in "--json", "--follow", "--with-late", "--partition=0/2", "--sensors=a*":
        done = trio("changes", "--from", start, more, expect=None)
        assert "expired" in done.stderr and not done.stdout, more


def test_an_archive_ends_and_http_gives_the_same(trio: Cluster) -> None:
    import_text(trio, "a.csv", "time,v\n1999-01-01T00:00:00Z,1\n2024-01-01T00:00:00Z,2\n",
                "--dataset", "old")
    text = trio("changes", "--dataset", "old", "--from", "1970-01-01T00:00:00Z", "--follow",
                "--json").stdout
    served = Site(trio).request("/v1/changes?dataset=old&from=1970-01-01T00:00:00Z")[1].decode()
    for batches in batches_in(text), batches_in(served):
        assert [each["values"]["v"] for records, _ in batches for each in records] == [1, 2]


def test_python_follows_through_an_outage(trio: Cluster) -> None:
    store = ff.connect(trio.file)
    feed = store.changes(now(), follow=True)
    with trio.paused(0), trio.paused(1), trio.paused(2):
        assert len(next(feed)) == 0
    save(trio, "a", 1)
    batch = next(batch for batch in feed if len(batch))
    assert batch.to_pandas()[["sensor", "v"]].values.tolist() == [["a", 1]]
    save(trio, "b", 2)
    rest = store.changes(cursor=batch.cursor, to=now(), wait="60s")
    assert [value for batch in rest if len(batch) for value in batch["v"]] == [2]


def test_a_connection_may_default_to_the_view_with_late_records(trio: Cluster) -> None:
    start = now(-5)
    assert verdict(trio, record("a", time=now(-2))) == "late"
    store, end = ff.connect(trio.file, with_late=True, warn=False), now()
    assert len(store.at(end, wait="60s")) == len(store.range(start, end).load()) == 1
    assert sum(map(len, store.changes(start, to=end, wait="60s"))) == 1
    assert len(store.at(end, with_late=False)) == 0
