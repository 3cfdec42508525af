"""Chains of cause and effect between two Python writers, most named before their verdicts."""

import contextlib
import random
import threading
import time
from typing import Any

from .record import Read, Record, Row, Write
from .site import HUB, Client, outlasting_outages
from .values import values_of
from .writers import MS, Tokens

LENGTH = 4


def write_chains(client: Client, record: Record, tokens: Tokens, stopping: threading.Event,
                 seed: int, period_s: float) -> None:
    freezeframe = client.package()
    store = freezeframe.connect(client.cluster_file)
    draw = random.Random(f"{seed} chains")
    generation = 0
    while not stopping.is_set():
        # Writers that give up in a long outage may linger, so their heirs take other sensors.
        generation += 1
        with outlasting_outages(client), contextlib.ExitStack() as stack:
            writers = [store.writer(), store.writer()]
            for writer in writers:
                stack.callback(close, writer, freezeframe.Rejected)
            while not stopping.wait(period_s):
                chain = write_chain(writers, f"chain{generation}", record, tokens, draw)
                if late := [write for write in chain if write.status == "late"]:
                    with contextlib.suppress(freezeframe.Unstable, freezeframe.Unavailable,
                                             freezeframe.Expired, freezeframe.Overloaded):
                        record.reads.append(read_late_log(client, store, late[-1]))


def read_late_log(client: Client, store: Any, write: Write) -> Read:
    """At once after the verdict, which no command is quick enough for."""
    assert write.time
    read = Read("late", write.time, write.time - 1, write.sensor, began=time.monotonic())
    table = store.rejected(read.start, read.end, sensors=write.sensor)
    read.rows = [Row(int(number), write.sensor, write.time, write.time, True)
                 for number in (table["n"] if len(table) else ())]
    read.ended, read.ended_wall = time.monotonic(), time.time_ns()
    return read


def close(writer: Any, rejected: type[Exception]) -> None:
    with contextlib.suppress(rejected):
        writer.close()


def write_chain(writers: list[Any], family: str, record: Record, tokens: Tokens,
                draw: random.Random) -> list[Write]:
    links: list[tuple[Write, Any]] = []
    for link in range(LENGTH):
        if links and draw.random() < 0.1:
            take_verdict(*links[-1])
        write = Write(next(tokens.numbers), f"{family}/{link}", host=HUB, sent=time.monotonic(),
                      causes=tuple(cause.number for cause, _ in links[-1:]))
        if draw.random() < 0.3:
            write.time = time.time_ns() + draw.randint(-10 * MS, 20 * MS)
        record.writes.append(write)
        links.append((write, writers[link % 2].append(
            write.sensor, values_of(write.sensor, write.number), time=write.time,
            causes=[receipt.token for _, receipt in links[-1:]])))
    for write, receipt in links:
        take_verdict(write, receipt)
    return [write for write, _ in links]


def take_verdict(write: Write, receipt: Any) -> None:
    if write.status is None:
        status = receipt.status
        write.stamp = int(receipt.stamp.astype("int64")) if status == "saved" else None
        write.status, write.answered = status, time.monotonic()
