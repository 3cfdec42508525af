"""Judges the record of a dataset of frames. The last reading is held to what was sent, and every
other answer to that reading."""

from collections.abc import Iterator

import numpy as np

from .frames import MANGLED, PMU_LATENESS, Array, FrameRead, FrameRecord, name_of
from .record import MAX_SKEW, Breach

Breaches = Iterator[Breach]
STAMP_BITS = 48  # Three days.


class Stored:
    """The last reading, by stamp and by sensor."""

    def __init__(self, record: FrameRecord) -> None:
        self.by_stamp = rows = record.stored
        self.stamps = np.ascontiguousarray(rows["stamp"])
        self.by_sensor = rows[np.argsort(rows["sensor"], kind="stable")]
        self.width = max(frame.width for frame in record.frames)
        self._origin = int(self.stamps.min()) - 1 if len(rows) else 0
        self._keys = self._key(self.by_sensor["sensor"], self.by_sensor["stamp"])
        self.sums = np.concatenate([[0], np.cumsum(self.by_sensor["frame"], dtype=np.int64)])
        self.firsts = self.count_through(np.arange(self.width), 0)

    def _key(self, sensors: Array, stamps: Array | int) -> Array:
        return np.asarray((sensors.astype(np.int64) << STAMP_BITS)
                          + np.maximum(stamps - self._origin, 0))

    def count_through(self, sensors: Array, at: Array | int) -> Array:
        """For each sensor, where its records after `at` begin in `by_sensor`."""
        return np.asarray(np.searchsorted(self._keys, self._key(sensors, at), "right"))


class Stable:
    """What had been read as stable, by each moment."""

    def __init__(self, record: FrameRecord) -> None:
        reads = sorted((read.ended, read.end) for read in record.reads if read.glob == "*")
        self._moments = np.array([ended for ended, _ in reads], np.int64)
        self._instants = np.maximum.accumulate([0, *(end for _, end in reads)])

    def at(self, moments: Array | int) -> Array:
        return np.asarray(self._instants[np.searchsorted(self._moments, moments)])


def check_frames(record: FrameRecord) -> Breaches:
    stored = Stored(record)
    for breach in [*check_what_was_stored(record, stored), *check_answers(record, stored)]:
        yield Breach(breach.promise, f"in '{record.dataset}', {breach.what}")


def any_of(promise: str, what: str, rows: Array) -> Breaches:
    if len(rows):
        yield Breach(promise, f"{len(rows)} {what}, from {rows[0]} to {rows[-1]}")


def check_what_was_stored(record: FrameRecord, stored: Stored) -> Breaches:
    widths = np.array([frame.width for frame in record.frames])
    both = np.concatenate([record.stored, record.rejected])
    known = (both["frame"] != MANGLED) & (both["frame"] < len(widths)) & (both["sensor"] >= 0)
    known[known] = both["sensor"][known] < widths[both["frame"][known]]
    if not known.all():
        yield from any_of("P4", "records that nobody sent are kept", both[~known])
        return
    cells = both["frame"].astype(np.int64) * stored.width + both["sensor"]
    counts = np.bincount(cells, minlength=len(widths) * stored.width).reshape(-1, stored.width)
    owed = np.arange(stored.width) < (widths * [frame.owed for frame in record.frames])[:, None]
    yield from any_of("P2", "(frame, sensor) are lost", np.argwhere(owed & (counts == 0)))
    yield from any_of("retry", "(frame, sensor) are kept twice", np.argwhere(counts > 1))
    yield from check_stamps(record, stored)
    yield from check_rejections(record)


def check_stamps(record: FrameRecord, stored: Stored) -> Breaches:
    rows = stored.by_sensor
    fell = (np.diff(rows["sensor"]) == 0) & (np.diff(rows["frame"]) < 0)
    yield from any_of("P5", "records are stamped after a later one", rows[1:][fell])
    yield from any_of("P3", "records are out of order",
                      stored.by_stamp[1:][np.diff(stored.stamps) < 0])
    final = Stable(record).at(np.array([frame.sent for frame in record.frames]))
    yield from any_of("P7", "records were stored at an instant that was stable already",
                      rows[rows["stamp"] <= final[rows["frame"]]])
    times = np.array([frame.time or 0 for frame in record.frames])[rows["frame"]]
    yield from any_of("P7", "records were moved", rows[(times > 0) & (rows["stamp"] != times)])


def check_rejections(record: FrameRecord) -> Breaches:
    """Only a slow device, or a cut that outlasts the gateways' grace, makes a record late."""
    sent = np.array([frame.sent for frame in record.frames])
    times = np.array([frame.time or 0 for frame in record.frames])
    excused = (sent - times > PMU_LATENESS // 2) | ~np.array([f.owed for f in record.frames])
    stable = Stable(record)
    for began, ended in record.cuts:
        excused |= (times > stable.at(began)) & (times < ended + PMU_LATENESS)
    excused &= times > 0
    yield from any_of("P10", "records that came on time were rejected",
                      record.rejected[~excused[record.rejected["frame"]]])


def check_answers(record: FrameRecord, stored: Stored) -> Breaches:
    everyone = np.arange(stored.width)
    first_in_b = np.array([name_of(sensor).startswith("b/") for sensor in everyone])
    for read in record.reads:
        sensors = everyone if read.glob == "*" else matched(read, record, first_in_b)
        check = {"picture": check_picture, "range": check_range, "summary": check_summary}
        yield from check[read.kind](read, sensors, stored)


def matched(read: FrameRead, record: FrameRecord, first_in_b: Array) -> Array:
    """A sensor whose renaming overlaps the read or its instant may be there or not."""
    if not read.glob.endswith("*"):
        return np.array([int(read.glob[2:])])
    wanted = first_in_b == (read.glob == "b/*")
    for sensor, (began, ended) in record.renames.items():
        if ended < min(read.began, read.end - MAX_SKEW):
            wanted[sensor] = read.glob == "b/*"
        elif began < read.ended:
            wanted[sensor] = sensor in read.rows["sensor"]
    return np.flatnonzero(wanted)


def compare(read: FrameRead, got: Array, wanted: Array) -> Breaches:
    if got.tobytes() != wanted.tobytes():
        has, wants = set(got.tolist()), set(wanted.tolist())
        lacks, extra = sorted(wants - has), sorted(has - wants)
        yield Breach("P4", f"the {read} has {len(got)} rows for {len(wanted)}. It lacks "
                           f"{len(lacks)}, as {lacks[:2]}, and adds {len(extra)}, as {extra[:2]}")


def check_picture(read: FrameRead, sensors: Array, stored: Stored) -> Breaches:
    ends = stored.count_through(sensors, read.end)
    wanted = stored.by_sensor[ends[ends > stored.firsts[sensors]] - 1]
    yield from compare(read, read.rows[np.argsort(read.rows["sensor"])], wanted)


def check_range(read: FrameRead, sensors: Array, stored: Stored) -> Breaches:
    if len(sensors) == 1:
        first, last = (stored.count_through(sensors, at)[0] for at in (read.start, read.end))
        wanted = stored.by_sensor[first:last]
    else:
        first, last = np.searchsorted(stored.stamps, [read.start, read.end], "right")
        wanted = stored.by_stamp[first:last]
        wanted = wanted[np.isin(wanted["sensor"], sensors)]
    yield from compare(read, read.rows, wanted)


def check_summary(read: FrameRead, sensors: Array, stored: Stored) -> Breaches:
    """The channel that is summarised is the frame's number, which only rises."""
    got = read.rows
    counts = np.zeros(stored.width, np.int64)
    counts[sensors] = (stored.count_through(sensors, read.end)
                       - stored.count_through(sensors, read.start))
    counted = np.bincount(got["sensor"], got["count"], stored.width)
    if not np.array_equal(counted, counts):
        yield Breach("P4", f"the {read} counts {counted.sum()} records, not {counts.sum()}")
        return
    first, last = (stored.count_through(got["sensor"], got[edge]) for edge in ("from", "to"))
    wanted, frames = got.copy(), stored.by_sensor["frame"]
    wanted["count"] = last - first
    wanted["min"], wanted["max"] = frames[np.minimum(first, last - 1)], frames[last - 1]
    wanted["mean"] = (stored.sums[last] - stored.sums[first]) / np.maximum(last - first, 1)
    yield from compare(read, got, wanted)
