#!/usr/bin/python3
"""Shows when each stage of a picture ends, from a run that many_machines.py has traced.

    benchmarks/lag_stages.py FOLDER RUN

FOLDER has the machines' outputs, at any depth. Times are in ms after the instant, by the reader's
clock. Each machine's may be off by half of its quickest round trip to the reader.
"""

import argparse
import lzma
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate
from pathlib import Path

from many_machines import EVENT
from slow_answers import MS, STEPS, Event

DIRECTORY = 0xFFFF
NEVER = 1 << 62

# For each instant, and each group or share, when the stage ended.
Ends = dict[int, dict[int, int]]


def read_messages(path: Path) -> list[Event]:
    planes = lzma.decompress(path.read_bytes())
    count = len(planes) // EVENT.size
    packed = bytearray(len(planes))
    for byte in range(EVENT.size):
        packed[byte::EVENT.size] = planes[byte * count:(byte + 1) * count]
    return [Event(time, instant, number, peer, group, STEPS[step], kind.decode())
            for time, instant, number, peer, group, step, kind in EVENT.iter_unpack(packed)
            if group != DIRECTORY]


def passing(events: Iterable[Event], instants: list[int]) -> dict[int, int]:
    """When the messages' seals first reached each instant."""
    ordered = sorted(events)
    seals = list(accumulate((event.instant for event in ordered), max))
    places = {instant: bisect_left(seals, instant) for instant in instants}
    return {instant: ordered[place].time if place < len(seals) else NEVER
            for instant, place in places.items()}


class Run:
    def __init__(self, folder: Path, number: int) -> None:
        self.rings = {role: [read_messages(path)
                             for path in sorted(folder.rglob(f"run-{number}.{role}-*.messages"))]
                      for role in ("reader", "gateway", "node", "collector")}
        asked = sorted({event.instant for ring in self.select("reader", "sent", "a")
                        for event in ring})
        since = max(ring[0].time for ring in self.select("collector", "received", "a"))
        self.instants = [each for each in asked if since + 100 * MS < each < asked[-1] - 100 * MS]

    def select(self, role: str, step: str, kinds: str) -> list[list[Event]]:
        chosen = ([event for event in ring if event.step == step and event.kind in kinds]
                  for ring in self.rings[role])
        return [ring for ring in chosen if ring]

    def ranked(self, rings: list[list[Event]], rank: int, by_peer: bool = False) -> Ends:
        """When so many of each group's processes, or of their peers, had passed each instant."""
        sources: dict[tuple[int, int], list[Event]] = defaultdict(list)
        for number, ring in enumerate(rings):
            for event in ring:
                sources[event.group, event.peer if by_peer else number].append(event)
        times: dict[tuple[int, int], list[int]] = defaultdict(lambda: [NEVER] * rank)
        for (group, _), events in sources.items():
            for instant, time in passing(events, self.instants).items():
                times[instant, group].append(time)
        ends: Ends = defaultdict(dict)
        for (instant, group), each in times.items():
            ends[instant][group] = sorted(each)[rank - 1]
        return ends

    def by_id(self, role: str, question: tuple[str, str], answer: tuple[str, str]) -> Ends:
        """When each group or share first had such an answer to such a question."""
        shares = len(self.select("collector", "received", "a"))
        ends: Ends = {instant: {} for instant in self.instants}
        for ring in self.rings[role]:
            about = {event.id: event.instant for event in ring
                     if (event.step, event.kind) == question}
            for event in ring:
                if (event.step, event.kind) == answer and about.get(event.id) in ends:
                    parts = ends[about[event.id]]
                    part = event.id % shares if event.kind == "s" else event.group
                    parts[part] = min(event.time, parts.get(part, NEVER))
        return ends

    def stages(self) -> dict[str, Ends]:
        rows = self.select("collector", "received", "nd")
        return {
            "a replica has been asked": self.by_id("node", ("received", "q"), ("received", "q")),
            "the gateway has sealed it": self.ranked(self.select("gateway", "sent", "b"), 1),
            "two replicas have the batch": self.ranked(self.select("node", "received", "b"), 2),
            "two have synced it": self.ranked(self.select("node", "sent", "rnd"), 2),
            "a collector has two rows": self.ranked(rows, 2, by_peer=True),
            "a collector has the data": self.by_id("collector", ("sent", "q"), ("received", "d")),
            "the share leaves": self.by_id("collector", ("received", "a"), ("sent", "s")),
            "the reader has it": self.by_id("reader", ("sent", "a"), ("received", "s")),
        }


def quantiles(lags: Iterable[int]) -> str:
    ordered = sorted(lags)
    return "".join(f"{min(ordered[int(share * len(ordered))] / MS, 999):7.1f}"
                   for share in (0.5, 0.9, 0.99))


def show(name: str, ends: Ends) -> None:
    lags = [[time - instant for time in parts.values()] for instant, parts in ends.items() if parts]
    if lags:
        print(f"{name:32}{quantiles(lag for each in lags for lag in each)}   "
              f"{quantiles(max(each) for each in lags)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("run", type=int)
    options = parser.parse_args()
    print(f"{'':32}{'Any group':>21}{'The slowest':>24}")
    print(f"{'':29}" + "       p50    p90    p99" * 2)
    for name, ends in Run(options.folder, options.run).stages().items():
        show(name, ends)


if __name__ == "__main__":
    main()
