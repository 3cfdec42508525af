"""A test starts only when the machine has room for it.

The promises assume that a process gets a core in time. How many tests leave that true depends on
which they are, and on how much of its cores a virtual machine is really given.
"""

import contextlib
import fcntl
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO

SPARE_SHARE = 1 / 3


def ticks_in(stat: str) -> tuple[int, int, int]:
    """Of this process's cores: the time idle, the time that the host withheld, and all time.

    A core that waits for the disk is not idle, since one more test would wait for it too.
    """
    cores = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    lines = (line.split() for line in stat.splitlines())
    rows = [[int(word) for word in words[1:9]] for words in lines if words[0] in cores]
    ticks = [sum(row[kind] for row in rows) for kind in range(8)]
    return ticks[3], ticks[7], sum(ticks)


def spare_share(seconds: float) -> float:
    """A host that withholds time from the busy cores would not give all of the idle ones either."""
    stat = Path("/proc/stat")
    before = ticks_in(stat.read_text())
    time.sleep(seconds)
    idle, withheld, whole = (now - then for now, then in zip(ticks_in(stat.read_text()), before))
    return (idle - 2 * withheld) / max(whole, 1)


def _free_seat(folder: Path, seats: int) -> IO[str] | None:
    for number in range(seats):
        seat = (folder / f"seat-{number}").open("w")
        try:
            fcntl.flock(seat, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return seat
        except BlockingIOError:
            seat.close()
    return None


@contextlib.contextmanager
def admitted(folder: Path, seats: int, spare: Callable[[], float]) -> Iterator[None]:
    """Those who share `folder` enter in turn. `seats` of them do so however busy the machine is."""
    with (folder / "door").open("w") as door:
        fcntl.flock(door, fcntl.LOCK_EX)
        while not (seat := _free_seat(folder, seats)) and spare() < SPARE_SHARE:
            pass
    try:
        yield
    finally:
        if seat:
            fcntl.flock(seat, fcntl.LOCK_UN)  # A process that the test forked may still share it.
            seat.close()
