"""A second class, which the moves of sensors then enter and leave, and reads of each class."""

import contextlib
import json
import random
import threading
import time
from collections.abc import Iterator

from .frames import PMU_LATENESS, PMUS
from .jobs import start, wait_for
from .readers import perform
from .record import CLASSES, EXPIRED, Breach, Move, Read, Record
from .scene import ClientScene
from .site import Client
from .writers import MS


def _move(client: Client, record: Record, glob: str, to_class: str) -> bool:
    record.moves.append(Move(glob, to_class, time.monotonic()))
    return client.operate("sensors", glob, "--move-to-class", to_class) is not None


def change_class(scene: ClientScene) -> None:
    draw = scene.draw
    glob = draw.choice([f"w{draw.randrange(len(scene.writers))}/*", f"*/{draw.randrange(4)}"])
    for to_class in draw.sample(CLASSES, draw.randint(1, 2)):
        _move(scene.site, scene.record, glob, to_class)
        scene.lasts("they stay there")


def _picture(client: Client, record: Record, at: int, of_class: str) -> Read:
    read = perform(client, record.dataset, Read("picture", at, of_class=of_class, wait_s=3))
    record.reads.append(read)
    return read


def _see_move_through(client: Client, record: Record, family: str, to_class: str) -> None:
    """With no fault, they must come to be in that class, and leave the other."""
    def has_moved() -> bool:
        now = time.time_ns()
        reads = [_picture(client, record, now, name) for name in CLASSES]
        showing = {read.of_class for read in reads for row in read.rows
                   if row.sensor.startswith(family)}
        return not any(read.code for read in reads) and showing == {to_class}

    wait_for(record, "a change of class", lambda: _move(client, record, f"{family}*", to_class))
    wait_for(record, f"{family}* to be only in the class '{to_class}'", has_moved)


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
    counts = [_ask(client, "digest", f"@{end}", *options[:2], *of_class)
              for of_class in (("--class", CLASSES[0]), ("--class", CLASSES[1]), ())]
    totals = [json.loads(each[0])["records"] for each in counts if each]
    if len(totals) == len(counts) and totals[0] + totals[1] != totals[2]:
        record.breaches.append(Breach("D79", f"the digests at {end} do not add up: {totals}"))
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


def _learn_groups(client: Client, record: Record) -> bool:
    groups = (client.status(record.dataset) or {}).get("groups", [])
    record.classes = {group["id"]: group["class"] for group in groups
                      if group["class"] == CLASSES[1]}
    return bool(record.classes)


@contextlib.contextmanager
def classes(client: Client, record: Record, seed: int) -> Iterator[None]:
    def take_pictures() -> None:
        while not stopping.wait(0.05):
            now = time.time_ns()
            for name in CLASSES:
                _picture(client, record, now, name)

    def read() -> None:
        draw = random.Random(seed)
        refused: list[tuple[str, ...]] = []
        while not stopping.wait(0.2):
            if _compare(client, record, draw, refused):
                compared.set()
        for each in draw.sample(refused, min(len(refused), 20)):
            done = client.run(*each, "--wait", "20s")
            empty_class = b"none of those sensors" in done.stderr
            if done.returncode not in (0, EXPIRED) and not empty_class:
                record.troubles.append(f"{each} is refused after the faults: {done.stderr!r}")

    for dataset, lateness in ("live", 300 * MS), (PMUS, PMU_LATENESS):
        wait_for(record, "a second class", lambda: client.operate(
            "dataset", "set", dataset, "--class", CLASSES[1], "--lateness", f"{lateness}ns"))
    wait_for(record, "the groups of each class", lambda: _learn_groups(client, record))
    stopping, compared = threading.Event(), threading.Event()
    readers = [start(record, read), start(record, take_pictures)]
    try:
        _see_move_through(client, record, "w0/", CLASSES[1])
        yield
        wait_for(record, "a comparison of the classes", compared.is_set)
        if not record.troubles:
            _see_move_through(client, record, "w0/", CLASSES[0])
    finally:
        stopping.set()
        for reader in readers:
            reader.join()
