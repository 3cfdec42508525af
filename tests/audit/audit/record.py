"""What clients sent and what they got back. The checker sees nothing else.

Instants are nanoseconds since 1970. The floats are seconds by the monotonic clock.
"""

import pickle
import time
from bisect import bisect_right
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from .frames import NEVER, Array, FrameRecord, Refusal, Subscription

REJECTIONS = ("late", "future", "out_of_order", "cause_rejected")
UNSTABLE, EXPIRED, UNAVAILABLE, UNSAFE = 3, 4, 5, 8
# A group's frontier, and so its horizon, may be this far ahead of the auditor's clock.
MAX_SKEW = 100_000_000
# A node's clock may be off by that much too, and it allows a writer as much again.
AHEAD_MAX = 2 * MAX_SKEW
HOLD_LEAD, HOLD_TRAIL = 250_000_000, 1_000_000  # What a hold keeps before and after its span.
HANG_S = 30  # Past its wait, however busy the machine is.
CLASSES = ("default", "other")
ROLLUP_STEP = 20_000_000
WINDOWS = 3  # Of each summary.
LAST_RETENTION = 2 * 10**9


class Breach(NamedTuple):
    promise: str
    what: str


@dataclass
class Write:
    """One sending of a record. A retry is another Write with the same `number`."""

    number: int  # Unique, rising within a sensor, and stored as the record's first value.
    sensor: str
    seq: int | None = None
    time: int | None = None
    causes: tuple[int, ...] = ()  # Numbers of records.
    after_read: int | None = None  # The instant of a read that is named as a cause.
    reuses_key: bool = False  # Its key has a verdict already, for other values.
    rivalled: bool = False  # Its writer may still have seen another of that sensor writing.
    punctual: bool = False  # Its time was the present, and its script had been answered before.
    host: str = ""
    script_began: float = 0
    sent: float = 0
    answered: float = 0
    abandoned: float = 0  # When its script ended, if that gave no answer.
    status: str | None = None  # None if no answer came.
    stamp: int | None = None
    error: str = ""


class Row(NamedTuple):
    number: int
    sensor: str
    stamp: int
    time: int
    intact: bool  # Its other values are those that were sent with that number.


class Gap(NamedTuple):
    sensor: str
    start: int
    end: int


class Window(NamedTuple):
    sensor: str
    channel: str
    start: int
    end: int
    records: int
    least: float
    mean: float
    greatest: float


@dataclass
class Read:
    kind: str  # picture, raw, range, digest, summary, late or gaps
    end: int
    start: int = 0
    prefix: str = ""  # Of the sensors asked for.
    of_class: str = ""  # The only one asked for.
    replica: int | None = None
    wait_s: float = 0
    final: bool = False  # Made after every fault had ended.
    restored: bool = False  # Asked of a cluster that was restored from a backup.
    server: str = ""  # Asked of the `serve` there, and not by a command.
    superseded: bool = False  # By the program that the run upgrades from.
    with_late: bool = False
    revision: int | None = None
    chose_revision: bool = False
    began: float = 0
    ended: float = 0
    ended_wall: int = 0
    code: int = 0
    error: str = ""
    printed: int = 0  # Bytes on standard output.
    fingerprint: str = ""  # Of those bytes.
    token: str = ""
    rows: list[Row] = field(default_factory=list)
    late: list[Row] = field(default_factory=list)  # Those flagged so, which `rows` lacks.
    noticed: int | None = None  # Sensors said to have late records. None if it did not know.
    counts: dict[str, int] = field(default_factory=dict)  # By sensor; a digest has only "".
    gaps: list[Gap] = field(default_factory=list)
    windows: list[Window] = field(default_factory=list)

    def __str__(self) -> str:
        return (f"{self.kind} of ({self.start}, {self.end}] for '{self.prefix}*' "
                f"from replica {self.replica}, at revision {self.revision}"
                + f", of the class '{self.of_class}'" * bool(self.of_class)
                + ", once restored" * self.restored + ", by HTTP" * bool(self.server))


@dataclass
class Status:
    began: float
    ended: float
    code: int = 0
    frontier: int = 0
    states: dict[str, str] = field(default_factory=dict)  # By node.
    held_by: list[dict[str, object]] = field(default_factory=list)  # Of each group that is held.


@dataclass
class Lags:
    """How long pictures of the present took, and what might explain it."""

    answers: dict[str, Array] = field(default_factory=dict)  # By dataset: (instant, when read).
    outages: list[tuple[int, int]] = field(default_factory=list)
    graces: list[tuple[int, int]] = field(default_factory=list)  # Some writer may be waited for.
    calms: list[tuple[int, int]] = field(default_factory=list)  # With no fault at all.
    overstays: list[tuple[int, int]] = field(default_factory=list)  # (when, how far past its wait)
    refusals: list[Refusal] = field(default_factory=list)


@dataclass
class Hold:
    start: int
    end: int
    number: int = 0  # A trigger's has none here, since it is never dropped.
    dropped: int = NEVER


class Ill(NamedTuple):
    """A while in which something was wrong with a host."""

    host: str
    began: float
    ended: float


class Correction(NamedTuple):
    moment: float
    total: int  # By which the auditor's wall clock has gone forward since the start.


class Backup(NamedTuple):
    began: float
    cut: int


class Move(NamedTuple):
    """A command that may have moved sensors, whatever its exit code."""

    glob: str
    to_class: str
    began: float


class Firing(NamedTuple):
    stamp: int
    sensor: str
    value: float


class Listing(NamedTuple):
    firings: list[Firing]
    holds: list[tuple[int, int]]


@dataclass
class Trigger:
    """It was added before the first record of any sensor that it watches."""

    name: str
    where: str
    between: tuple[float, float]  # The levels that meet its condition.
    before: int
    after: int
    listings: list[Listing] = field(default_factory=list)  # The last is from after the load.
    skipped: list[tuple[int, int]] = field(default_factory=list)  # Spans that it lists as missed.


@dataclass
class Record:
    """Of one dataset that scripts write. The first also has those of the other datasets."""

    dataset: str = "live"
    timed: bool = False  # The machine has cores to spare, so a delay is the store's own.
    origin: int = 0  # Before every record, and within any long retention.
    wall_at_zero: int = 0  # Of the monotonic clock.
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    statuses: list[Status] = field(default_factory=list)
    fleets: list[FrameRecord] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    others: list["Record"] = field(default_factory=list)
    retention: int | None = None  # Only one that is shorter than the run.
    reprieves: list[tuple[int, int]] = field(default_factory=list)  # A longer one was confirmed.
    holds: list[Hold] = field(default_factory=list)
    cut_short: int = NEVER  # From then on, it has LAST_RETENTION.
    rolled_up_from: int = NEVER
    triggers: list[Trigger] = field(default_factory=list)
    classes: dict[int, str] = field(default_factory=dict)  # By group, if there is a second class.
    moves: list[Move] = field(default_factory=list)
    backups: list[Backup] = field(default_factory=list)
    shared_revision: int = NEVER  # The last that a restored cluster has in common with this one.
    wrong_clocks: list[Ill] = field(default_factory=list)
    corrections: list[Correction] = field(default_factory=list)
    deaths: list[Ill] = field(default_factory=list)  # Of nodes.
    cuts: list[Ill] = field(default_factory=list)  # Of its links to the nodes.
    upgrades: list[tuple[float, float]] = field(default_factory=list)  # Steps with no other fault.
    lags: Lags = field(default_factory=Lags)
    troubles: list[str] = field(default_factory=list)  # Crashes, hangs and failures to recover.
    breaches: list[Breach] = field(default_factory=list)  # Those that need no history to be seen.

    def start(self) -> None:
        self.wall_at_zero = time.time_ns() - time.monotonic_ns()

    def beside(self, dataset: str) -> "Record":
        """A record of another dataset, which the same faults meet."""
        self.others.append(Record(dataset, self.timed, self.origin, self.wall_at_zero,
                                  wrong_clocks=self.wrong_clocks, cuts=self.cuts,
                                  corrections=self.corrections))
        return self.others[-1]

    def wall(self, moment: float) -> int:
        made = bisect_right(self.corrections, (moment, NEVER))
        corrected = self.corrections[made - 1].total if made else 0
        return self.wall_at_zero + corrected + round(moment * 1e9)

    def asked(self, read: Read) -> float:
        """A restored cluster owes the verdicts that came before its backup began."""
        return self.backups[-1].began if read.restored else read.began

    def horizon(self, now: int) -> int:
        """Nothing from this instant on may have expired by then."""
        if now > self.cut_short:
            return now + AHEAD_MAX - LAST_RETENTION
        if self.retention is None:
            return self.origin
        followed = min([now, *(began for began, ended in self.reprieves if began < now < ended)])
        return followed + AHEAD_MAX - self.retention

    def keeps(self, start: int, end: int, now: int) -> bool:
        return start >= self.horizon(now) or any(
            hold.start <= start and end <= hold.end and now < hold.dropped for hold in self.holds)

    def rolls_up(self, read: Read) -> bool:
        """Whether rollups must answer it, once its records have expired."""
        return (read.kind == "summary" and read.start >= self.rolled_up_from
                and read.start % ROLLUP_STEP == 0
                and (read.end - read.start) % (WINDOWS * ROLLUP_STEP) == 0)

    def note_move(self, glob: str, group: int) -> None:
        self.moves.append(Move(glob, self.classes.get(group, CLASSES[0]), time.monotonic()))

    def save(self, path: Path) -> None:
        path.write_bytes(pickle.dumps(self))
