"""Judges the record of a dataset of frames. The last reading is held to what was sent, and every
other answer to that reading."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from .frames import (BOTH, EVENT, FAR_AHEAD, GAP, LATE_SENSORS, LOW, MANGLED, NEVER, PMU_LATENESS,
                     Array, Frame, FrameRead, FrameRecord, check_value, name_of)
from .record import Breach
from .view_checker import LateRow, View, check_subscriptions, check_views

Breaches = Iterator[Breach]
STAMP_BITS = 48  # Three days.
SPAN_LEAD_MAX = 3 * 10**9  # From the start of a reported span to its kill.


class Stored:
    """The last reading, by stamp and by sensor."""

    def __init__(self, record: FrameRecord) -> None:
        self.by_stamp = rows = record.stored
        self.period = record.period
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

    def spans(self, sensors: Array, read: FrameRead) -> Iterator[tuple[int, Array]]:
        """Each sensor's records in the read's span, after its last before that if it has one."""
        starts, ends = (self.count_through(sensors, at) for at in (read.start, read.end))
        for sensor, start, end in zip(sensors, np.maximum(starts - 1, self.firsts[sensors]), ends):
            yield sensor, self.by_sensor[start:end]

    def count_through(self, sensors: Array, at: Array | int) -> Array:
        """For each sensor, where its records after `at` begin in `by_sensor`."""
        return np.asarray(np.searchsorted(self._keys, self._key(sensors, at), "right"))


class Stable:
    """What had been read as stable, by each moment."""

    def __init__(self, record: FrameRecord) -> None:
        reads = sorted((read.ended, read.end) for read in record.reads
                       if read.glob == "*")
        self._moments = np.array([ended for ended, _ in reads], np.int64)
        self._instants = np.maximum.accumulate([0, *(end for _, end in reads)])

    def at(self, moments: Array | int) -> Array:
        return np.asarray(self._instants[np.searchsorted(self._moments, moments)])


def check_frames(record: FrameRecord, timed: bool = False) -> Breaches:
    stored = Stored(record)
    for breach in [*check_what_was_stored(record, stored), *check_answers(record, stored),
                   *check_renames(record), *check_late_view(record),
                   *check_subscriptions(record.subscriptions), *check_spans(record, timed),
                   *check_refusals(record)]:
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
    slots = both["frame"].astype(np.int64) * stored.width + both["sensor"]
    counts = np.bincount(slots, minlength=len(widths) * stored.width).reshape(-1, stored.width)
    owed = np.arange(stored.width) < (widths * ~may_be_lost(record))[:, None]
    yield from any_of("P11", "(frame, sensor) are lost", np.argwhere(owed & (counts == 0)))
    yield from any_of("retry", "(frame, sensor) are kept twice", np.argwhere(counts > 1))
    yield from check_stamps(record, stored)
    yield from check_rejections(record)


def may_be_lost(record: FrameRecord) -> Array:
    """Each gateway that had it was killed just after it, and reported the span."""
    def reported_by(frame: Frame) -> int:
        return sum({1 << gateway for gateway, first, last in record.spans_reported
                    if first <= frame.sent <= last or first <= (frame.time or 0) <= last})

    return np.array([not frame.sent_to & ~(frame.cut_short and frame.cut_short & reported_by(frame))
                     for frame in record.frames])


def check_spans(record: FrameRecord, timed: bool) -> Breaches:
    """A span tells something only if it starts just before a kill of its own gateway."""
    misled = Counter(each.gateway for each in record.failures if each.wrong_clock)
    for span in record.spans_reported if timed else ():
        if not any(gateway == span.gateway and abs(at - span.first) < SPAN_LEAD_MAX
                   for gateway, at in record.kills):
            misled[span.gateway] -= 1  # A start with a wrong clock may misdate one.
            if misled[span.gateway] < 0:
                yield Breach("D9", f"no kill explains the reported {span}")


def check_refusals(record: FrameRecord) -> Breaches:
    for refusal in record.refusals:
        if refusal.error == "Unstable" and refusal.ended - refusal.began < refusal.wait:
            yield Breach("P6", f"a read was refused before its wait was over: {refusal}")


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
    yield from any_of("P10", "records from the future were saved",
                      rows[from_the_future(record)[rows["frame"]]])


def from_the_future(record: FrameRecord) -> Array:
    return np.array([(frame.time or 0) > frame.sent + FAR_AHEAD // 2 for frame in record.frames])


def check_rejections(record: FrameRecord) -> Breaches:
    """Only a slow device makes a record late, or a failure of each gateway that had it."""
    sent = np.array([frame.sent for frame in record.frames])
    times = np.array([frame.time or 0 for frame in record.frames])
    in_sound_hands = np.array([frame.sent_to for frame in record.frames])
    stable = Stable(record)
    misjudged = np.zeros(len(times), bool)
    for began, ended in record.splits:  # The one that had it may have been the standby.
        in_sound_hands[(began <= sent) & (sent <= ended) & (in_sound_hands != BOTH)] = 0
    for gateway, began, ended, wrong_clock in record.failures:
        held_up = (times > stable.at(began)) & (times < ended)
        in_sound_hands[held_up] &= ~(1 << gateway)
        misjudged |= held_up & wrong_clock
    excused = (times > 0) & ((sent - times > PMU_LATENESS // 2) | (in_sound_hands == 0))
    early = from_the_future(record)
    yield from any_of("P10", "records that came on time were rejected",
                      record.rejected[~(excused | early)[record.rejected["frame"]]])
    yield from any_of("D3", "sound records were called `future`",
                      record.future[~(early | misjudged)[record.future["frame"]]])
    wild = record.rejected[early[record.rejected["frame"]]]
    yield from any_of("D3", "records from the future were rejected for another reason",
                      wild[~np.isin(cells(wild), cells(record.future))])


def cells(rows: Array) -> Array:
    return np.asarray(rows["frame"].astype(np.int64) << 16 | rows["sensor"])


def check_renames(record: FrameRecord) -> Breaches:
    stable = Stable(record)
    for sensor, (began, confirmed) in record.renames.items():
        if confirmed and sensor not in record.renamed_after:
            yield Breach("names", f"the renaming of {sensor} is not in `audit`")
        if record.renamed_after.get(sensor, NEVER) < stable.at(began):
            yield Breach("names", f"the renaming of {sensor} changed an instant that had been read")


def check_late_view(record: FrameRecord) -> Breaches:
    """The newest revision has the whole late log. A few sensors are followed through the others."""
    wanted = np.setdiff1d(cells(record.rejected), cells(record.future))
    if not np.array_equal(got := np.sort(cells(record.shown_late)), wanted):
        yield Breach("late view", f"the newest revision has {len(got)} of {len(wanted)} records")
    times = np.array([frame.time or 0 for frame in record.frames])
    for late in (read.late for read in record.reads if read.late.size):
        yield from any_of("late view", "late records are not at their own times",
                          late[late["stamp"] != times.take(late["frame"], mode="clip")])
    yield from check_views([view for read in record.reads for view in views_in(read)], {})


def views_in(read: FrameRead) -> Iterator[View]:
    for sensor in LATE_SENSORS if read.revision else ():
        if read.revision and read.glob in ("*", name_of(sensor)):
            late = {LateRow(stamp, frame) for _, frame, stamp
                    in read.late[read.late["sensor"] == sensor].tolist()}
            saved = int(read.rows["stamp"][read.rows["sensor"] == sensor].max(initial=0))
            yield View(str(read), read.kind, read.start, read.end, read.revision, name_of(sensor),
                       late, saved)


def check_answers(record: FrameRecord, stored: Stored) -> Breaches:
    everyone = np.arange(stored.width)
    in_b_after = np.array([0 if name_of(sensor).startswith("b/") else
                           record.renamed_after.get(sensor, NEVER) for sensor in everyone])
    for read in record.reads:
        in_b = in_b_after < read.end
        sensors = everyone if read.glob == "*" else matched(read.glob, in_b)
        check = {"picture": check_picture, "range": check_range, "summary": check_summary,
                 "events": check_events, "gaps": check_gaps, "published": check_published}
        yield from check[read.kind](read, sensors, stored)
        if read.named_b is not None and not read.revision:
            shown = np.unique(read.rows["sensor"])
            if len(wrong := np.setxor1d(shown[in_b.take(shown, mode="clip")], read.named_b)):
                yield Breach("names", f"the {read} misnames {wrong}")


def matched(glob: str, in_b: Array) -> Array:
    return np.flatnonzero(in_b == (glob == "b/*")) if "*" in glob else np.array([int(glob[2:])])


def compare(read: FrameRead, got: Array, wanted: Array) -> Breaches:
    if got.tobytes() != wanted.tobytes():
        has, wants = set(got.tolist()), set(wanted.tolist())
        lacks, extra = sorted(wants - has), sorted(has - wants)
        yield Breach("P4", f"the {read} has {len(got)} rows for {len(wanted)}. It lacks "
                           f"{len(lacks)}, as {lacks[:2]}, and adds {len(extra)}, as {extra[:2]}")


def check_picture(read: FrameRead, sensors: Array, stored: Stored) -> Breaches:
    ends = stored.count_through(sensors, read.end)
    wanted = stored.by_sensor[ends[ends > stored.firsts[sensors]] - 1]
    for late in read.late:  # It takes the place of an earlier record.
        wanted = wanted[(wanted["sensor"] != late["sensor"]) | (wanted["stamp"] > late["stamp"])]
    yield from compare(read, read.rows[np.argsort(read.rows["sensor"])], wanted)


def check_published(read: FrameRead, sensors: Array, stored: Stored) -> Breaches:
    """It has the last record of each sensor that has a recent one."""
    starts, ends = (stored.count_through(sensors, at) for at in (read.start, read.end))
    wanted = stored.by_sensor[ends[ends > starts] - 1]
    wanted["stamp"] = 0
    yield from compare(read, np.sort(read.rows), wanted)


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


def check_events(read: FrameRead, sensors: Array, stored: Stored) -> Breaches:
    wanted = []
    for sensor, rows in stored.spans(sensors, read):
        low = check_value(np.array([sensor]), rows["frame"].astype(np.int64)) < LOW
        changed = np.diff(low, prepend=False) & (rows["stamp"] > read.start)
        wanted += [(sensor, *each) for each in zip(rows["stamp"][changed], low[changed])]
    by_sensor = read.rows[np.argsort(read.rows["sensor"], kind="stable")]  # Stamps may tie.
    yield from compare(read, by_sensor, np.array(wanted, EVENT))
    yield from any_of("P3", f"events of the {read} are out of order",
                      read.rows[1:][np.diff(read.rows["stamp"]) < 0])


def check_gaps(read: FrameRead, sensors: Array, stored: Stored) -> Breaches:
    """One that ends within a period of the span's start missed no report in the span."""
    wanted = []
    for sensor, rows in stored.spans(sensors, read):
        edges = np.append(rows["stamp"], read.end)
        wanted += [(sensor, max(edges[n], read.start), edges[n + 1])
                   for n in np.flatnonzero(np.diff(edges) > 1.5 * stored.period)
                   if n == len(rows) - 1 or edges[n + 1] - read.start > 1.0015 * stored.period]
    yield from compare(read, np.sort(read.rows), np.array(wanted, GAP))
