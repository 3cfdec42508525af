"""Replicas save no batch that they could not serve."""

import contextlib
import time
from collections.abc import Callable, Iterator

import pytest
from harness import Cluster, eventually
from nodes import start_nodes
from usage import MakeCluster, save
from wire import (NONE, Line, append, constant, dial, i64, listed, open_stream, sized, some, table,
                  u8, u32)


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
