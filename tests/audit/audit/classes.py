"""A second class, which the moves of sensors then enter and leave, and reads of each class."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator

from .frames import PMU_LATENESS, PMUS
from .jobs import start
from .record import EXPIRED, Breach, Record
from .site import Client
from .writers import MS

CLASSES = ("default", "other")


def _ask(client: Client, *read: object) -> list[bytes] | None:
    done = client.run(*read, "--json", "--wait", "3s")
    return done.stdout.splitlines() if done.returncode == 0 else None


def _compare(client: Client, record: Record, draw: random.Random,
             refused: list[tuple[str, ...]]) -> bool:
    """The classes are asked first, so that neither has waited for the other."""
    end = time.time_ns()
    options = ("--dataset", draw.choice(["live", PMUS]), *draw.choice([(), ("--channels", "*")]))
    span, picture = ("range", f"@{end - 200 * MS}", f"@{end}"), ("at", f"@{end}")
    reads = [(*read, *options, "--class", name) for read in (span, picture) for name in CLASSES]
    answers = [_ask(client, *read) for read in reads]
    whole = _ask(client, *span, *options)
    refused += [read for read, answer in zip(reads, answers) if answer is None]
    for read, first in zip(reads, answers):
        again = _ask(client, *read, "--replica", draw.randrange(3))
        if None not in (first, again) and first != again:
            record.breaches.append(Breach("P3", f"{read} has had two answers"))
    if whole is None or answers[0] is None or answers[1] is None:
        return False
    if sorted(answers[0] + answers[1]) != sorted(whole):
        record.breaches.append(Breach("P4", f"the classes do not add up to {span} {options}"))
    return True


@contextlib.contextmanager
def classes(client: Client, record: Record, seed: int) -> Iterator[None]:
    def read() -> None:
        draw, compared = random.Random(seed), 0
        refused: list[tuple[str, ...]] = []
        while not stopping.wait(0.2):
            compared += _compare(client, record, draw, refused)
        if not compared:
            record.troubles.append("the classes were never compared")
        for each in draw.sample(refused, min(len(refused), 20)):
            done = client.run(*each, "--wait", "20s")
            empty_class = b"none of those sensors" in done.stderr
            if done.returncode not in (0, EXPIRED) and not empty_class:
                record.troubles.append(f"{each} is refused after the faults: {done.stderr!r}")

    for dataset, lateness in ("live", 300 * MS), (PMUS, PMU_LATENESS):
        client.run("dataset", "set", dataset, "--class", CLASSES[1],
                   "--lateness", f"{lateness}ns").check_returncode()
    stopping = threading.Event()
    reader = start(record, read)
    try:
        yield
    finally:
        stopping.set()
        reader.join()
