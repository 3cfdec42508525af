"""What clients sent and what they got back. The checker sees nothing else.

Instants are nanoseconds since 1970. The floats are seconds by the monotonic clock.
"""

import pickle
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from .frames import Array, FrameRecord, Subscription

REJECTIONS = ("late", "future", "out_of_order", "cause_rejected")
UNSTABLE, EXPIRED, UNAVAILABLE, UNSAFE = 3, 4, 5, 8
# A group's frontier, and so its horizon, may be this far ahead of the auditor's clock.
MAX_SKEW = 100_000_000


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
    rivalled: bool = False  # Its writer ran at the same time as another of that sensor.
    sent: float = 0
    answered: float = 0
    status: str | None = None  # None if no answer came.
    stamp: int | None = None
    error: str = ""


class Row(NamedTuple):
    number: int
    sensor: str
    stamp: int
    time: int
    intact: bool  # Its other values are those that were sent with that number.


@dataclass
class Read:
    kind: str  # picture, raw, range, digest, summary or late
    end: int
    start: int = 0
    prefix: str = ""  # Of the sensors asked for.
    replica: int | None = None
    wait_s: float = 0
    final: bool = False  # Made after every fault had ended.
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

    def __str__(self) -> str:
        return (f"{self.kind} of ({self.start}, {self.end}] for '{self.prefix}*' "
                f"from replica {self.replica}, at revision {self.revision}")


@dataclass
class Lags:
    """How long pictures of the present took, and what might explain it."""

    answers: dict[str, Array] = field(default_factory=dict)  # By dataset: (instant, when read).
    outages: list[tuple[int, int]] = field(default_factory=list)
    calms: list[tuple[int, int]] = field(default_factory=list)  # With no fault at all.


@dataclass
class Record:
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    fleets: list[FrameRecord] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    retention: int | None = None
    holds: list[tuple[int, int]] = field(default_factory=list)
    upgrades: list[tuple[float, float]] = field(default_factory=list)  # Steps with no other fault.
    lags: Lags = field(default_factory=Lags)
    troubles: list[str] = field(default_factory=list)  # Crashes, hangs and failures to recover.

    def save(self, path: Path) -> None:
        path.write_bytes(pickle.dumps(self))
