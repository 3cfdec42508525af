"""Chains of cause and effect between two Python writers, each named before it has a verdict."""

import contextlib
import random
import threading
import time
from typing import Any

from .record import Record, Write
from .site import Client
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
        with contextlib.suppress(freezeframe.Unavailable), contextlib.ExitStack() as stack:
            writers = [store.writer(), store.writer()]
            for writer in writers:
                stack.callback(close, writer, freezeframe.Rejected)
            while not stopping.wait(period_s):
                write_chain(writers, f"chain{generation}", record, tokens, draw)


def close(writer: Any, rejected: type[Exception]) -> None:
    with contextlib.suppress(rejected):
        writer.close()


def write_chain(writers: list[Any], family: str, record: Record, tokens: Tokens,
                draw: random.Random) -> None:
    links: list[tuple[Write, Any]] = []
    for link in range(LENGTH):
        write = Write(next(tokens.numbers), f"{family}/{link}", sent=time.monotonic(),
                      causes=tuple(cause.number for cause, _ in links[-1:]))
        if draw.random() < 0.3:
            write.time = time.time_ns() + draw.randint(-10 * MS, 20 * MS)
        record.writes.append(write)
        links.append((write, writers[link % 2].append(
            write.sensor, values_of(write.sensor, write.number), time=write.time,
            causes=[receipt.token for _, receipt in links[-1:]])))
    for write, receipt in links:
        status = receipt.status
        write.stamp = int(receipt.stamp.astype("int64")) if status == "saved" else None
        write.status, write.answered = status, time.monotonic()
