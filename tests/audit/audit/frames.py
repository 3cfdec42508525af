"""What was sent and read of sensors that report in step. They are too many to keep as objects.

A **frame** is one record from each sensor of a dataset. Every instant here is in nanoseconds since
1970, by the auditor's clock.
"""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]

PMUS, ARRAYS = "pmus", "arrays"  # The datasets of the gateway pair, and of the Python writer.
WIDTH = 200  # Sensors in a frame, at first.
PMU_LATENESS = 10**9
FAR_AHEAD = 15 * 10**8  # The least, of a frame from the future.
NEVER = 2**62
BOTH = 0b11  # A set of gateways has a bit for each.
LATE_SENSORS = (0, 77, 158, 199)  # Those that are read with late records while faults last.

CHANNELS = np.dtype([("k", "f4"), ("n", "f4"), ("x", "f4")])
ROW = np.dtype([("sensor", "i2"), ("frame", "i4"), ("stamp", "i8")])
WINDOW = np.dtype([("sensor", "i2"), ("from", "i8"), ("to", "i8"), ("count", "i8"),
                   ("min", "f8"), ("mean", "f8"), ("max", "f8")])
EVENT = np.dtype([("sensor", "i2"), ("stamp", "i8"), ("begins", "?")])
GAP = np.dtype([("sensor", "i2"), ("from", "i8"), ("to", "i8")])
LOW = 3000  # Events are asked of check values beneath this, which each sensor has now and then.
MANGLED = -1  # In place of the frame of a row whose name and values do not belong together.


def name_of(sensor: int) -> str:
    """Its first name. Some move from a/ to b/ later."""
    return f"{'a' if sensor % 10 else 'b'}/{sensor}"


def may_be_renamed(sensor: int) -> bool:
    return sensor % 10 in (1, 2, 3)


def check_value(sensors: Array, frames: Array | int) -> Array:
    return (sensors * 7919 + frames * 31) % 65521


def rows_of(values: Any, stamps: Array) -> Array:
    rows = np.empty(len(stamps), ROW)
    sensors, frames = values["k"].astype(np.int64), values["n"].astype(np.int64)
    rows["sensor"], rows["stamp"] = sensors, stamps
    rows["frame"] = np.where(values["x"] == check_value(sensors, frames), frames, MANGLED)
    return rows


@dataclass
class Frame:
    width: int  # Sensors 0 to this one are in it.
    sent: int
    time: int | None = None
    sent_to: int = BOTH  # If it went to any, it must be stored, or else logged as late.
    cut_short: int = 0  # The gateways that ended just after it.


class Failure(NamedTuple):
    """A while in which a gateway was not whole. Storage faults are none."""

    gateway: int
    began: int
    ended: int
    wrong_clock: bool = False  # It started with one.


class Span(NamedTuple):
    """One that a gateway reported as perhaps lost."""

    gateway: int
    first: int
    last: int


class Refusal(NamedTuple):
    error: str
    began: int
    ended: int
    wait: int
    replica: int | None = None


class Rename(NamedTuple):
    began: int
    confirmed: bool


@dataclass
class FrameRead:
    kind: str  # picture, range, summary, events, gaps or published
    end: int
    start: int = 0
    glob: str = "*"
    replica: int | None = None
    began: int = 0
    ended: int = 0
    rows: Array = field(default_factory=lambda: np.empty(0, ROW))  # Or WINDOW, EVENT or GAP.
    named_b: Array | None = None  # The sensors of `rows` that were printed as b/.
    revision: int | None = None  # With one, `rows` are those not flagged as late.
    late: Array = field(default_factory=lambda: np.empty(0, ROW))

    def __str__(self) -> str:
        return (f"{self.kind} of ({self.start}, {self.end}] for '{self.glob}' "
                f"from replica {self.replica}, at revision {self.revision}, asked at {self.began}")


@dataclass
class Subscription:
    """The instants of one subscriber's pictures, through all the times that it resumed."""

    rate: int
    after: int
    instants: list[int] = field(default_factory=list)


@dataclass
class FrameRecord:
    dataset: str
    frames: list[Frame] = field(default_factory=list)
    origin: int = 0  # Of the last reading.
    period: int = 0  # That the sensors declare.
    reads: list[FrameRead] = field(default_factory=list)
    refusals: list[Refusal] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    renames: dict[int, Rename] = field(default_factory=dict)
    failures: list[Failure] = field(default_factory=list)
    splits: list[tuple[int, int]] = field(default_factory=list)  # Frames went to only one.
    spans_reported: list[Span] = field(default_factory=list)
    kills: list[tuple[int, int]] = field(default_factory=list)  # (gateway, when)
    # Read after the last fault: every record, the late log, and what `audit` says of names.
    stored: Array = field(default_factory=lambda: np.empty(0, ROW))
    rejected: Array = field(default_factory=lambda: np.empty(0, ROW))
    shown_late: Array = field(default_factory=lambda: np.empty(0, ROW))  # By the newest revision.
    future: Array = field(default_factory=lambda: np.empty(0, ROW))  # Those of `rejected`.
    renamed_after: dict[int, int] = field(default_factory=dict)
