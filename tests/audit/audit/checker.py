"""Judges a record against each promise."""

import itertools
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterator

from .class_checker import check_classes
from .frame_checker import check_frames
from .gap_checker import check_absences
from .history import History
from .reason_checker import check_reasons
from .record import (AHEAD_MAX, EXPIRED, HANG_S, REJECTIONS, UNAVAILABLE, UNSTABLE, Breach, Read,
                     Record, Row, Write)
from .statuses import check_statuses
from .summary_checker import check_summaries
from .trigger_checker import check_triggers
from .view_checker import LateRow, View, check_subscriptions, check_views

Breaches = Iterator[Breach]


def check(record: Record) -> list[Breach]:
    history = History(record)
    return [
        *(Breach("recovery", trouble) for trouble in record.troubles), *record.breaches,
        *check_verdicts(history), *check_reasons(record, history), *check_causes(history),
        *check_stamps(history), *check_lateness(record, history), *check_refusals(record),
        *check_same_bytes(record), *check_late_log(record, history),
        *check_late_view(record, history), *check_notices(record),
        *check_subscriptions(record.subscriptions), *check_the_future(record),
        *check_backups(record), *check_statuses(record), *check_absences(record, history),
        *check_classes(record, history), *check_triggers(record, history),
        *check_summaries(record, history),
        *(breach for read in record.reads for breach in check_answer(read, history)),
        *(breach for fleet in record.fleets for breach in check_frames(fleet, record.timed)),
        *(Breach(breach.promise, f"in '{other.dataset}', {breach.what}")
          for other in record.others for breach in check(other)),
    ]


def check_verdicts(history: History) -> Breaches:
    """A record has one verdict, and is stored only if that is `saved`."""
    for number, writes in history.sendings.items():
        verdicts = {(w.status, w.stamp) for w in writes if w.status in ("saved", *REJECTIONS)}
        if len(verdicts) > 1:
            yield Breach("retry", f"one key has two verdicts: {writes}")
        rejected = any(w.status in REJECTIONS for w in writes)
        never_taken = all(w.status not in ("saved", None) for w in writes)
        if number in history.stamps and (rejected or never_taken):
            yield Breach("P4", f"a rejected record is in a snapshot: {writes}")
        if writes[0].reuses_key and (verdicts or number in history.stamps):
            yield Breach("retry", f"a key was given to a second record: {writes}")


def check_causes(history: History) -> Breaches:
    for number, stamp in history.stamps.items():
        effect = history.sendings[number][0]
        for cause in effect.causes:
            if history.stamps.get(cause, stamp + 1) > stamp:
                yield Breach("P5", f"{effect}, stamped {stamp}, is in a snapshot without "
                                   f"{history.sendings[cause]}")
        if effect.after_read is not None and stamp <= effect.after_read:
            yield Breach("P5", f"{effect} is in the snapshot that caused it")


def check_stamps(history: History) -> Breaches:
    """A sensor's records keep their order, and are lifted no further than they must be."""
    unseen_times = {(write.sensor, write.time) for write in history.unseen}
    for sensor, records in history.by_sensor.items():
        before: tuple[int, Write | None] = (0, None)
        for stamp, number in records:
            write = history.sendings[number][0]
            if before[1] and (before[1].seq or 0) > (write.seq or 0):
                yield Breach("P5", f"{write} is stamped after {before[1]}")
            if write.time is not None:
                least = max(write.time, before[0], (write.after_read or 0) + 1,
                            *(history.stamps.get(cause, 0) for cause in write.causes))
                if (sensor, stamp) in unseen_times:  # It may follow a record that nobody saw.
                    least = stamp
                if not write.time <= stamp <= least + 1:
                    yield Breach("P7", f"{write} was moved to {stamp}, and not to {least}")
            before = stamp, write


def check_the_future(record: Record) -> Breaches:
    """Whichever clocks are wrong, nothing is stamped or made final long before its time."""
    for write in record.writes:
        if write.status == "saved" and (write.stamp or 0) > record.wall(write.answered) + AHEAD_MAX:
            yield Breach("P9", f"{write} was saved ahead of {record.wall(write.answered)}")
    for read in record.reads:
        if read.code == 0 and read.kind != "late" and (
                read.end > record.wall(read.ended) + AHEAD_MAX):
            yield Breach("P9", f"{read} was answered already at {record.wall(read.ended)}")


def read_as_stable(record: Record) -> Callable[[float], int]:
    """The latest instant that had been read whole, or that `status` had given, by a moment."""
    answered = [(read.ended, read.end) for read in record.reads
                if read.code == 0 and not read.prefix and not read.of_class and read.kind != "late"]
    answered = sorted(answered + [(status.ended, status.frontier) for status in record.statuses])
    stable = list(itertools.accumulate((end for _, end in answered), max, initial=0))
    return lambda moment: stable[bisect_right(answered, (moment, 0))]


def check_backups(record: Record) -> Breaches:
    stable_by = read_as_stable(record)
    for began, cut in record.backups:
        if cut < stable_by(began):
            yield Breach("D27", f"a backup ends at {cut}, though {stable_by(began)} had been read")


def check_lateness(record: Record, history: History) -> Breaches:
    """No record is stored if its time had been read before it was first sent."""
    stable_by = read_as_stable(record)
    for number, stamp in history.stamps.items():
        write = history.sendings[number][0]
        final = stable_by(write.sent)
        if min(stamp, write.time or stamp) <= final:
            yield Breach("P7", f"{write} was stored, though {final} was stable already")


def check_refusals(record: Record) -> Breaches:
    for read in (read for read in record.reads if read.code != 0):
        # A stream may fail part-way, but never because its span was not stable.
        if read.printed and (read.kind not in ("range", "late") or read.code == UNSTABLE):
            yield Breach("P6", f"the refused {read} printed {read.printed} bytes")
        if read.code == UNSTABLE and read.ended - read.began < read.wait_s:
            yield Breach("P6", f"{read} was refused before its {read.wait_s} s: {read.error}")
        if read.code in (UNSTABLE, UNAVAILABLE) and read.ended - read.began > read.wait_s + HANG_S:
            yield Breach("P6", f"{read} was refused long after its {read.wait_s} s")
        upgrading = any(first < read.began and read.ended < last for first, last in record.upgrades)
        if read.code == UNAVAILABLE and upgrading and read.replica is None:
            yield Breach("upgrade", f"{read} was not served during the upgrade: {read.error}")
        if read.code == EXPIRED:
            if not may_have_expired(read, record):
                yield Breach("P3", f"{read} should still be kept: {read.error}")
        elif read.final or read.code not in (UNSTABLE, UNAVAILABLE):
            yield Breach("P2", f"{read} exited {read.code}: {read.error}")


def may_have_expired(read: Read, record: Record) -> bool:
    oldest = read.start if read.kind in ("range", "summary", "late", "gaps") else read.end
    return ("expired" in read.error and not record.keeps(oldest, read.end, read.ended_wall)
            and not record.rolls_up(read))


def check_same_bytes(record: Record) -> Breaches:
    first: dict[tuple[object, ...], Read] = {}
    for read in record.reads:
        if read.code == 0 and read.fingerprint and read.kind not in ("late", "gaps"):
            other = first.setdefault(
                (read.kind, read.start, read.end, read.prefix, read.of_class, read.revision), read)
            if other.fingerprint != read.fingerprint:
                yield Breach("P3", f"{read} differs from the one from replica {other.replica}")


def check_late_log(record: Record, history: History) -> Breaches:
    """It has each rejection that was answered before it was asked for, and is still kept."""
    rejected = [write for write in record.writes if write.status in REJECTIONS]
    timed = sorted((write for write in rejected if write.time), key=lambda write: write.time or 0)
    untimed = [write for write in rejected if not write.time]
    times = [write.time or 0 for write in timed]
    for read in (read for read in record.reads if read.kind == "late" and read.code == 0):
        logged = Counter(row.number for row in read.rows)
        if wrong := [n for n, count in logged.items() if count > 1 or n in history.stamps]:
            yield Breach("late log", f"{read} repeats, or has though they are saved: {wrong[:5]}")
        owed = [write for write in timed[bisect_right(times, read.start):
                                         bisect_right(times, read.end)]
                if record.keeps(write.time or 0, write.time or 0, read.ended_wall)]
        owed += untimed if read.start <= record.origin else []
        missing = sorted({write.number for write in owed if write.answered < record.asked(read)
                          and write.sensor.startswith(read.prefix)} - set(logged))
        # One replica may be cut off.
        if missing and (read.final or read.replica is None):
            yield Breach("late log" if read.final else "D13", f"{read} lacks {missing[:5]}")


def check_late_view(record: Record, history: History) -> Breaches:
    reads = [read for read in record.reads if read.revision and read.code == 0]
    for read in reads:
        for row in read.late:
            verdicts = {write.status for write in history.sendings.get(row.number, [])}
            if (not was_sent(row, history) or row.number in history.stamps or "future" in verdicts
                    or history.sendings[row.number][0].time not in (None, row.stamp)):
                yield Breach("late view", f"{read} has {row}, which is no late record")
        if len({row.number for row in read.late}) < len(read.late):
            yield Breach("late view", f"{read} has a late record twice")
    # Past a backup's instant, the original and the restored cluster each have their own revisions.
    for restored in {False, *(read.restored for read in reads)}:
        yield from check_revisions(record, [
            read for read in reads
            if read.restored == restored or (read.revision or 0) <= record.shared_revision])


def check_revisions(record: Record, reads: list[Read]) -> Breaches:
    # A read that names no revision takes one with every late record so far that it could show,
    # unless it may ask only one replica.
    logged_by: dict[tuple[str, LateRow], int] = {}
    chosen = [(read.revision or 0, read) for read in reads
              if read.chose_revision and read.replica is None]
    for write in record.writes:
        if write.time and write.status in REJECTIONS and write.status != "future":
            for revision, read in chosen:
                if (write.answered < record.asked(read) and write.time <= read.end
                        and write.sensor.startswith(read.prefix)):
                    entry = write.sensor, LateRow(write.time, write.number)
                    logged_by[entry] = min(revision, logged_by.get(entry, revision))
    sensors = {sensor for sensor, _ in logged_by} | {r.sensor for read in reads for r in read.late}
    yield from check_views([
        View(str(read), read.kind, read.start, read.end, read.revision or 0, sensor,
             {LateRow(row.stamp, row.number) for row in read.late if row.sensor == sensor},
             max((row.stamp for row in read.rows if row.sensor == sensor), default=0))
        for read in reads for sensor in sensors if sensor.startswith(read.prefix)], logged_by)


def check_notices(record: Record) -> Breaches:
    """A final range tells of each sensor that was known to have a late record in its span."""
    late = sorted((write.time, write.answered, write.sensor) for write in record.writes
                  if write.status == "late" and write.time)
    for read in record.reads:
        if (read.kind != "range" or read.code or read.with_late or read.of_class
                or read.noticed is None):
            continue
        first, last = (bisect_right(late, (at + 1,)) for at in (read.start, read.end))
        sensors = {sensor for _, answered, sensor in late[first:last]
                   if answered < record.asked(read) and sensor.startswith(read.prefix)}
        if read.noticed < len(sensors) and read.replica is None:
            yield Breach("notice", f"{read} told of {read.noticed} of {sorted(sensors)}")


def check_answer(read: Read, history: History) -> Breaches:
    """The answer is exactly what the history says."""
    if read.kind in ("late", "gaps"):
        return
    for row in read.rows:
        if not was_sent(row, history):
            yield Breach("P4", f"{read} has {row}, which nobody sent")
    if read.code != 0 or read.kind == "raw":
        return
    if read.kind == "range" and any(a.stamp > b.stamp for a, b in zip(read.rows, read.rows[1:])):
        yield Breach("P3", f"{read} is out of order")
    if read.of_class:  # Left to `check_classes`.
        return
    spans = dict(history.span(read.start, read.end, read.prefix))
    if read.kind in ("digest", "summary"):
        counts = {sensor: len(span) for sensor, span in spans.items()}
        yield from check_counts(read, counts, len(history.unseen))
        return
    for late in read.late if read.kind == "picture" else ():  # It hides an earlier record.
        span = spans.get(late.sensor)
        if span and history.by_sensor[late.sensor][span[-1]][0] <= late.stamp:
            del spans[late.sensor]
    wanted = Counter(history.by_sensor[sensor][index] for sensor, span in spans.items()
                     for index in (span if read.kind == "range" else span[-1:]))
    got = Counter((row.stamp, row.number) for row in read.rows)
    if wanted != got:
        lacks, extra = list(wanted - got), list(got - wanted)
        yield Breach("P4", f"{read} lacks {len(lacks)} (stamp, number) such as {lacks[:3]}, "
                           f"and has {len(extra)} too many, such as {extra[:3]}")


def was_sent(row: Row, history: History) -> bool:
    writes = history.sendings.get(row.number)
    if not writes:
        return False
    return row.intact and row.sensor == writes[0].sensor and writes[0].time in (None, row.time)


def check_counts(read: Read, wanted: dict[str, int], unseen: int) -> Breaches:
    if read.kind == "digest":
        wanted = {"": sum(wanted.values())}
    for sensor in {*wanted, *read.counts}:
        least, count = wanted.get(sensor, 0), read.counts.get(sensor, 0)
        if not least <= count <= least + unseen:
            yield Breach("P4", f"{read} counts {count} records of '{sensor}*', not {least}")
