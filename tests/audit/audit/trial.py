"""One run: load, rounds of faults, recovery, and a last reading of everything."""

import contextlib
import math
import random
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from typing import Any

from .chains import write_chains
from .faults import BAD_DISKS, Fault, Scene, possible_faults
from .readers import Readers
from .record import Record
from .site import PATIENCE_S, Client, Site
from .writers import Tokens, Writer

WRITERS = 3
NODES, SPARES = 10, 4  # Two groups, and enough spares for a third and for a replacement.
RETENTION_S = 12


def start(record: Record, job: Callable[..., None], *args: object) -> threading.Thread:
    def guarded() -> None:
        try:
            job(*args)
        except Exception:
            record.troubles.append(traceback.format_exc())

    thread = threading.Thread(target=guarded, name=job.__name__, daemon=True)
    thread.start()
    return thread


def wait_for(record: Record, what: str, done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not done():
        if time.monotonic() > deadline:
            record.troubles.append(f"waited in vain for {what}")
            return
        time.sleep(0.1)


@contextlib.contextmanager
def load(client: Client, record: Record, seed: int, period_s: float) -> Iterator[list[Writer]]:
    """Writes and reads while the block runs, then reads everything back."""
    tokens, stopping = Tokens(), threading.Event()
    writers = [Writer(client, n, record, tokens, seed, period_s) for n in range(WRITERS)]
    threads = [start(record, writer.run, stopping) for writer in writers]
    wait_for(record, "the first answers", lambda: all(w.pipes[-1].answered for w in writers))
    readers = Readers(client, record, tokens, WRITERS)
    threads += [start(record, readers.ask, stopping, f"{seed} {n}", period_s) for n in range(3)]
    threads += [start(record, readers.watch, stopping, 20 * period_s, math.inf),
                start(record, readers.watch, stopping, 2 * period_s, 2),
                start(record, write_chains, client, record, tokens, stopping, seed, period_s)]
    threads += [start(record, readers.follow, stopping)] if record.retention else []
    try:
        yield writers
    finally:
        stopping.set()
    for thread in threads:
        thread.join(2 * PATIENCE_S)
        if thread.is_alive():
            record.troubles.append(f"a client is stuck in `{thread.name}`")
    readers.read_back(repeats=20)


def roster_of(group: Any) -> list[int]:
    return sorted(group["members"] + group["learners"])


def is_whole(status: Any) -> bool:
    """Every replica has caught up, so that another disk may fail."""
    if not status or not status["groups"] or "damage" in str(status["warnings"]):
        return False
    working = {node["id"] for node in status["nodes"] if node["state"] in ("member", "learner")}
    return all(not group["replacing"] and len(working & set(roster_of(group))) == 3
               for group in (*status["groups"], status["directory"]))


class Trial:
    def __init__(self, site: Site, seed: int) -> None:
        self.site = site
        self.record = Record()
        self._seed = seed
        self._draw = random.Random(seed)
        self._deck: list[Fault] = []
        self._status: Any = None

    def run(self, seconds: float, period_s: float) -> None:
        """Goes on for that long, and until it has tried every kind of fault."""
        site, record = self.site, self.record
        site.create(SPARES)
        if self._seed % 3 == 0:
            site.run("dataset", "set", "live", "--retention", f"{RETENTION_S}s").check_returncode()
            record.retention = RETENTION_S * 10**9
        if self._seed % 2 == 0:
            site.run("replace", "--after", "2s").check_returncode()
        untried = set(possible_faults(site))
        with load(site, record, self._seed, period_s) as writers:
            deadline = time.monotonic() + seconds
            self._wait_until_whole()
            while (untried or time.monotonic() < deadline) and not record.troubles:
                faults = self._deal()
                untried -= set(faults)
                self._play(faults, writers)
                if set(faults) & set(BAD_DISKS) or self._draw.random() < 0.3:
                    self._wait_until_whole()
            if not record.troubles:
                self._wait_until_whole()

    def _deal(self) -> list[Fault]:
        """Up to four faults to overlap, with one bad disk at most."""
        faults: list[Fault] = []
        for _ in range(self._draw.randint(2, 4)):
            if not self._deck:
                self._deck = possible_faults(self.site)
                self._draw.shuffle(self._deck)
            if self._deck[-1] not in BAD_DISKS or not set(faults) & set(BAD_DISKS):
                faults.append(self._deck.pop())
        return faults

    def _play(self, faults: list[Fault], writers: list[Writer]) -> None:
        groups = self._status["groups"]
        group = self._draw.choice([*groups, *groups, self._status["directory"]])
        roster = [self.site.nodes[node] for node in roster_of(group)]
        self.site.note(f"---- {[fault.__name__ for fault in faults]} on {roster}")
        threads = []
        for fault in faults:
            draw = random.Random(self._draw.random())
            scene = Scene(self.site, self.record, writers, roster, len(groups), draw)
            threads.append(start(self.record, fault, scene))
            time.sleep(self._draw.choice([0, 0.005, 0.05, 0.4]))
        for thread in threads:
            thread.join()

    def _wait_until_whole(self) -> None:
        def whole() -> bool:
            self.site.restart_crashed()
            status = self.site.status()
            (self.site.folder / "status.txt").write_text(str(status))
            if not is_whole(status) or not all(map(self.site.is_healthy, self.site.nodes)):
                return False
            self._status = status
            return True

        wait_for(self.record, "every replica to catch up", whole)
        self.site.note("whole")
