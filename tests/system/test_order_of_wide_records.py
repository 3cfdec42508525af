"""A new writer finds a straggler's place among more unsealed values than a message holds."""

import os
import time

from harness import Cluster
from python_package import freezeframe
from usage import Record, nanos, record, write

MS = 10**6


def test_a_straggler_follows_a_lifted_record(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "120s", "--max-skew", "5s")
    with freezeframe.connect(trio.file).writer() as writer:
        writer.declare("wide", {"v": "U20000"})
    start = time.time_ns() + 2000 * MS

    def wide(seq: int, millis: int, **fields: object) -> Record:
        return record("wide", os.urandom(10000).hex(), seq=seq, time=f"@{start + millis * MS}",
                      **fields)

    trip = write(trio, record("relay", time=f"@{start + 100 * MS}"))[0]["token"]
    later = [wide(seq, 200 + seq) for seq in range(3, 1000)]
    saved = write(trio, wide(1, 0, causes=[trip]), *later)
    assert {each["status"] for each in saved} == {"saved"}

    second = write(trio, wide(2, 50))[0]
    assert second["status"] == "saved"
    assert nanos(second["stamp"]) == nanos(saved[0]["stamp"]) == start + 100 * MS
