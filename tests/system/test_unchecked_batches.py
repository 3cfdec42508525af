"""Replicas save no batch that they could not serve."""

import contextlib
import time
from collections.abc import Callable, Iterator

import pytest
from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import start_nodes
from usage import MakeCluster, digests, now, rows, save
from wire import (NONE, Line, append, constant, dial, i64, listed, open_stream, sized, some,
                  table, u8, u32, writers_at)


@pytest.fixture
def cluster(make_cluster: MakeCluster) -> Cluster:
    cluster = make_cluster(groups=1, tls=True)
    save(cluster, "relay", 42)
    return cluster


@pytest.fixture
def lines(cluster: Cluster) -> Iterator[list[Line]]:
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(dial(cluster, node, "writer")) for node in cluster.nodes]


def assert_pictures_are_read(cluster: Cluster) -> None:
    read = cluster("at", "now", "--wait", "30s", expect=None, timeout=60)
    logs = "".join(map(cluster.log, cluster.nodes)).splitlines()
    assert [line for line in logs if not line.startswith("{")] == [], "a node has aborted"
    assert read.returncode == 0, read.stderr


def restart(cluster: Cluster) -> None:
    cluster.down()
    start_nodes(cluster, *cluster.nodes)
    eventually(lambda: cluster("sensors", expect=None).returncode == 0, 20)


def unknown_sensor(stream: int, stamp: int) -> bytes:
    return append(stream, 1, stamp, table(5, 1, stamp, 1), stamp)


def move_of_an_unclaimed_sensor(stream: int, stamp: int) -> bytes:
    note = sized(u32(0), some(sized(u32(999), i64(stamp))), NONE)
    rest = sized(sized(u32(0)), listed([]), listed([note]), sized())
    return append(stream, 1, stamp, u32(0), rest=rest)


def unused_layouts(stream: int, stamp: int) -> bytes:
    count = 300_000
    layouts = listed(u32(1) + u8(5) + u32(size) for size in range(count))
    records = b"".join([u32(count), constant(0), constant(1) * 2, constant(stamp), constant(0) * 3,
                        layouts, constant(0)])
    return append(stream, 1, stamp, records, stamp)


@pytest.mark.parametrize("make", [unknown_sensor, move_of_an_unclaimed_sensor, unused_layouts])
def test_a_bad_batch_leaves_pictures_readable(
        cluster: Cluster, lines: list[Line], make: Callable[[int, int], bytes]) -> None:
    stream = open_stream(lines)
    batch = make(stream.id, max(stream.floor + 1, time.time_ns()))
    for line in lines:
        line.send(batch)
    time.sleep(3)

    restart(cluster)
    assert_pictures_are_read(cluster)


def rejection(sensor: int, stamp: int, reason: int) -> bytes:
    return sized(sized(table(sensor, 1, stamp, 1)), listed([u8(reason)]), listed([]), sized())


def late_record_of_an_unknown_sensor(stream: int, stamp: int) -> bytes:
    return append(stream, 1, stamp, u32(0), rest=rejection(5, stamp - 10**9, 1))


def late_record_with_no_reason(stream: int, stamp: int) -> bytes:
    return append(stream, 1, stamp, u32(0), rest=rejection(0, stamp - 10**9, 200))


def record_with_no_value(stream: int, stamp: int) -> bytes:
    return append(stream, 1, stamp, table(0, 1, stamp), stamp)


@pytest.mark.parametrize("make", [unknown_sensor, move_of_an_unclaimed_sensor, record_with_no_value,
                                  late_record_of_an_unknown_sensor, late_record_with_no_reason])
def test_claims_allow_nothing_that_the_catalogue_lacks(
        cluster: Cluster, lines: list[Line], make: Callable[[int, int], bytes]) -> None:
    stream = open_stream(lines, claims=[0, 5])
    batch = make(stream.id, max(stream.floor + 1, time.time_ns()))
    for line in lines:
        line.send(batch)
    time.sleep(1.5)

    assert_pictures_are_read(cluster)
    rows(cluster, "late", "@0", now())
    save(cluster, "relay", 43)
    save(cluster, "another")


def test_long_names_of_writers_stop_no_group(cluster: Cluster, lines: list[Line]) -> None:
    for _ in range(9):
        open_stream(lines, owner=b"x" * (4 << 20), grace_s=3)

    save(cluster, "relay", 43)
    assert_pictures_are_read(cluster)


@pytest.mark.parametrize("its_secret", [0, 2])
def test_no_writer_puts_a_batch_into_the_stream_of_another(
        cluster: Cluster, its_secret: int) -> None:
    with contextlib.ExitStack() as stack:
        own, others = ([stack.enter_context(dial(cluster, node, "writer", secret=secret))
                        for node in cluster.nodes] for secret in (1, its_secret))
        stream = open_stream(own, claims=[0], grace_s=3)
        stamp = max(stream.floor + 1, time.time_ns())
        for sender, value in (others, 666), (own, 43):
            for line in sender:
                line.send(append(stream.id, 1, stamp, table(0, 1, stamp, value), stamp))
            time.sleep(0.3)

        assert [row["values"]["v"] for row in rows(cluster, "range", "@0", f"@{stamp}")] == [42, 43]


def test_the_streams_of_a_real_writer_are_its_own(lines: list[Line]) -> None:
    assert any(writers_at(lines[0]))


@known_bug("a writer that sends each replica another batch makes their answers differ",
           fails_at="len(set(digests(")
def test_replicas_agree_whatever_a_writer_sends_each(cluster: Cluster, lines: list[Line]) -> None:
    stream = open_stream(lines, claims=[0])
    stamp = max(stream.floor + 1, time.time_ns())
    for value, line in enumerate(lines):
        line.send(append(stream.id, 1, stamp, table(0, 1, stamp, value), stamp))

    assert len(set(digests(cluster, now(2)))) == 1


def test_batches_of_millions_of_sensors_abort_no_replica(
        cluster: Cluster, lines: list[Line]) -> None:
    stream = open_stream(lines, grace_s=3)
    first = max(stream.floor + 1, time.time_ns())
    for number, stamp in enumerate(range(first, first + 5)):
        records = table(1 + number * 900_000, 900_000, stamp)
        batch = append(stream.id, number + 1, stamp, records, stamp)
        for line in lines:
            line.send(batch)
        time.sleep(0.5)
    time.sleep(6)

    assert_pictures_are_read(cluster)
    restart(cluster)
    assert_pictures_are_read(cluster)
