#!/usr/bin/python3
"""Measures picture lag on ClickHouse, with three ReplicatedMergeTree copies on tmpfs."""

import argparse
import multiprocessing
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import numpy.typing as npt

import clickhouse_cluster as cluster
import rig
from rig import COPIES, Lags, Load

CHANNELS = 6
BATCH_TICKS_MAX = 1_000
NOISE_TICKS = 251  # The noise repeats, but far beyond the reach of ClickHouse's 1 MB blocks.
READERS_PER_SHARD = 4
RETAINED_SECONDS = 2  # Dropping older ones lets tmpfs reuse its pages.


def varint(number: int) -> bytes:
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7F | 0x80]) + varint(number >> 7)


class Records:
    """One shard's records in the Native format, which costs ClickHouse least to parse."""

    def __init__(self, sensors: int) -> None:
        self.sensors = sensors
        rows = sensors * (NOISE_TICKS + BATCH_TICKS_MAX)
        noise = np.random.default_rng().normal(230, 1, (CHANNELS, sensors * NOISE_TICKS))
        self.repeating: list[npt.NDArray[np.generic]] = [
            np.resize(np.arange(sensors, dtype=np.uint32), rows),
            np.zeros(rows, dtype=np.uint16),
            *(np.resize(channel.astype(np.float32), rows) for channel in noise),
        ]

    def block(self, first: int, ticks: int) -> list[bytes | memoryview]:
        rows, offset = ticks * self.sensors, first % NOISE_TICKS * self.sensors
        times = np.arange(first, first + ticks, dtype=np.uint64) * np.uint64(rig.TICK_NS)
        columns = [np.repeat(times, self.sensors).data]
        columns += [column[offset:offset + rows].data for column in self.repeating]
        pieces: list[bytes | memoryview] = [varint(len(columns)) + varint(rows)]
        for heading, column in zip(cluster.COLUMNS.items(), columns):
            pieces.append(b"".join(varint(len(word)) + word.encode() for word in heading))
            pieces.append(column.cast("B"))
        return pieces


class ShardClient:
    """Writes to a shard's first replica, and reads each picture there once it is acknowledged.

    ClickHouse cannot tell a reader that an instant is complete, so the writer does, for free.
    """

    def __init__(self, load: Load, shard: int, quorum: int) -> None:
        self.load, self.server, self.quorum = load, shard * COPIES, quorum
        self.records = Records(load.sensors_per_shard)
        self.lags: Lags = {}
        self.local = threading.local()

    def run(self) -> Lags:
        writer = cluster.Connection(self.server)
        insert = "INSERT INTO records FORMAT Native"
        deadline = self.load.instant(self.load.ticks + 3_000)
        first = 0
        with ThreadPoolExecutor(READERS_PER_SHARD) as readers:
            while first < self.load.ticks and time.monotonic_ns() < deadline:
                ticks = self.await_batch(first)
                writer.query(insert, self.records.block(first, ticks), insert_quorum=self.quorum)
                for tick in range(first, first + ticks):
                    if tick % rig.TICKS_PER_PICTURE == 0:
                        readers.submit(self.read_picture, tick, deadline)
                    if tick % 1000 == 0 and tick // 1000 > RETAINED_SECONDS:
                        readers.submit(self.drop_second, tick // 1000 - RETAINED_SECONDS - 1)
                first += ticks
        return self.lags

    def await_batch(self, first: int) -> int:
        """Returns how many ticks to write. A slow insert makes the next larger, so cheaper."""
        self.load.sleep_until(first + self.load.batch_ticks - 1)
        due = (time.monotonic_ns() - self.load.start_ns) // rig.TICK_NS + 1
        return min(due - first, self.load.ticks - first, BATCH_TICKS_MAX)

    def drop_second(self, second: int) -> None:
        drop = f"ALTER TABLE records DROP PARTITION {second}"
        try:
            cluster.Connection(self.server).query(drop, replication_alter_partitions_sync=0)
        except RuntimeError as error:
            print(error, file=sys.stderr)

    def read_picture(self, tick: int, deadline: int) -> None:
        if time.monotonic_ns() > deadline:
            return
        if not hasattr(self.local, "reader"):
            self.local.reader = cluster.Connection(self.server)
        select = f"SELECT * FROM records WHERE time = {tick * rig.TICK_NS} FORMAT Native"
        picture = self.local.reader.query(select, max_threads=1)
        lag = time.monotonic_ns() - self.load.instant(tick)
        if cluster.column_bytes(picture) == cluster.column_bytes(
            b"".join(self.records.block(tick, 1))
        ):
            self.lags[tick] = lag
        else:
            print(f"wrong picture at tick {tick} from server {self.server}", file=sys.stderr)


def run_shard(load: Load, shard: int, quorum: int) -> Lags:
    return ShardClient(load, shard, quorum).run()


def copies_behind_ms(load: Load) -> float:
    """How far the slowest copy trails its shard's first. A held rate keeps all three current."""
    latest = cluster.LATEST_TIME.format(since=(load.ticks - 3_000) * rig.TICK_NS)
    times = [
        int(cluster.Connection(server).query(latest) or 0) for server in range(COPIES * load.shards)
    ]
    return max(times[server - server % COPIES] - own for server, own in enumerate(times)) / 1e6


def parse_options() -> argparse.Namespace:
    parser = rig.common_options(__doc__, batch_ms=50)
    parser.add_argument("--quorum", type=int, choices=[0, 2, 3], default=2, help="insert_quorum")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with rig.sandbox() as folder:
        servers = cluster.start(folder, options.shards)
        load = Load.starting_in(1.5, options)
        with multiprocessing.Pool(load.shards) as pool:
            jobs = [(load, shard, options.quorum) for shard in range(load.shards)]
            lags = pool.starmap_async(run_shard, jobs, chunksize=1)
            cores = rig.watch(load, servers[COPIES - 1] if options.pause else None)
            behind = copies_behind_ms(load)
            rig.report(load, lags.get(timeout=20), cores=cores, copies_behind_ms=behind)


if __name__ == "__main__":
    main()
