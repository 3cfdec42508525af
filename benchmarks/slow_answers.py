#!/usr/bin/python3
"""Lays the event rings of a run side by side, around its slowest answers.

    mkdir /dev/shm/rings && FREEZEFRAME_TRACE=/dev/shm/rings freezeframe bench ...
    benchmarks/slow_answers.py /dev/shm/rings --slower-than 20

For each slow part it follows one group: what each process that served it did, from the instant to
the answer, and any process that was not running meanwhile. Times are in ms after the instant, each
by its own machine's clock.
"""

import argparse
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

MS = 1_000_000
STEPS = ["woke", "received", "sent", "flushed"]
KINDS = {"b": "batch", "r": "row", "q": "read", "p": "plain read", "e": "eviction", "d": "data",
         "n": "notice", "a": "request for a share", "s": "share", "y": "twin's notice",
         " ": "message"}


class Event(NamedTuple):
    """As in src/runtime/monitoring/event_ring.h."""

    time: int
    instant: int
    id: int
    peer: int
    group: int
    step: str
    kind: str


class Part(NamedTuple):
    """One group's part in one live read."""

    lag: int
    instant: int
    group: int


def read_ring(path: Path) -> list[Event]:
    fields = struct.iter_unpack("<qqQIHBc", path.read_bytes())
    return sorted(Event(time, instant, number, peer, group, STEPS[step], kind.decode())
                  for time, instant, number, peer, group, step, kind in fields if time)


def parts_in(events: list[Event]) -> Iterator[Part]:
    """A part is timed to its data, or to the last reply that an eviction was waiting for."""
    asked: dict[tuple[int, int], int] = {}
    answered: dict[tuple[int, int], int] = {}
    replied: set[tuple[int, int, int]] = set()
    for event in events:
        read = (event.group, event.id)
        if event.step == "sent" and event.kind == "q":
            asked[read] = event.instant
        elif event.step == "sent" and event.kind in "ep":
            replied.discard((*read, event.peer))
        elif event.step == "received" and event.kind in "dn" and read in asked:
            if (*read, event.peer) not in replied and (event.kind == "d" or read not in answered):
                answered[read] = event.time
            replied.add((*read, event.peer))
    for read, time in answered.items():
        yield Part(time - asked[read], asked[read], read[0])


def freezes_in(events: list[Event], longer_than: int) -> Iterator[tuple[int, int, str]]:
    """Spans in which a loop overslept, or was in the middle of a turn."""
    for before, event in zip(events, events[1:]):
        if event.step == "woke" and event.time - max(event.instant, before.time) > longer_than:
            yield max(event.instant, before.time), event.time, "overslept"
        elif event.step != "woke" and event.time - before.time > longer_than:
            yield before.time, event.time, f"stood between {before.step} and {event.step}"


def explain(part: Part, rings: dict[str, list[Event]], detail: bool) -> None:
    start, end = part.instant - 2 * MS, part.instant + part.lag
    print(f"\n== group {part.group}, instant {part.instant}: {part.lag / MS:.1f} ms")
    for name, events in rings.items():
        near = [event for event in events if start - part.lag <= event.time <= end + part.lag]
        own = [event for event in near if event.step in ("received", "sent")
               and event.group == part.group and start <= event.time <= end]
        if not own:
            continue
        for since, until, how in freezes_in(near, 2 * MS):
            if until > start and since < end:
                print(f"{name}: {how} from {(since - part.instant) / MS:.1f}"
                      f" to {(until - part.instant) / MS:.1f}")
        for event in own if detail else []:
            about = f" for {(event.instant - part.instant) / MS:.1f}" if event.instant else ""
            print(f"  {(event.time - part.instant) / MS:7.2f} {name} {event.step}"
                  f" {KINDS[event.kind]}{about}, peer {event.peer}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--slower-than", type=float, default=20, metavar="MS")
    parser.add_argument("--most", type=int, default=10, help="how many answers to explain")
    parser.add_argument("--detail", action="store_true", help="list each message too")
    options = parser.parse_args()
    rings = {path.stem: read_ring(path) for path in sorted(options.folder.glob("*.ring"))}
    slow = [part for events in rings.values() for part in parts_in(events)
            if part.lag > options.slower_than * MS]
    explained: list[Part] = []
    for part in sorted(slow, reverse=True):
        if len(explained) < options.most and all(
                abs(part.instant - other.instant) > other.lag for other in explained):
            explained.append(part)
            explain(part, rings, options.detail)


if __name__ == "__main__":
    main()
