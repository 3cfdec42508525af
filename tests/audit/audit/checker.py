"""Judges a record against each promise."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator

from .frame_checker import check_frames
from .record import (EXPIRED, MAX_SKEW, REJECTIONS, UNAVAILABLE, UNSTABLE, Breach, Read, Record,
                     Row, Write)
from .view_checker import LateRow, View, check_subscriptions, check_views

Breaches = Iterator[Breach]


class History:
    """The one history that could explain the record.

    It has every record that was called saved or that any read showed. So a record whose answer
    was lost may be in it or not, but must be the same for every read.
    """

    def __init__(self, record: Record) -> None:
        self.sendings: dict[int, list[Write]] = defaultdict(list)
        self.stamps: dict[int, int] = {}
        for write in record.writes:
            self.sendings[write.number].append(write)
            if write.status == "saved" and write.stamp is not None:
                self.stamps.setdefault(write.number, write.stamp)
        for read in record.reads:
            for row in read.rows if read.kind != "late" else ():
                if row.number in self.sendings:
                    self.stamps.setdefault(row.number, row.stamp)
        self.by_sensor: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for stamp, number in sorted((stamp, number) for number, stamp in self.stamps.items()):
            self.by_sensor[self.sendings[number][0].sensor].append((stamp, number))
        # Unless all was read back, a record with no answer may be stored and yet never seen.
        whole = any(r.kind == "range" and r.final and r.code == r.start == 0 for r in record.reads)
        self.unseen = [] if whole else [
            writes[0] for number, writes in self.sendings.items()
            if number not in self.stamps and any(write.status is None for write in writes)]

    def span(self, start: int, end: int, prefix: str) -> Iterator[tuple[str, range]]:
        """For each sensor with records in (start, end], where they are in `by_sensor`."""
        for sensor, records in self.by_sensor.items():
            first, last = (bisect_right(records, (at + 1, -1)) for at in (start, end))
            if first < last and sensor.startswith(prefix):
                yield sensor, range(first, last)


def check(record: Record) -> list[Breach]:
    history = History(record)
    return [
        *(Breach("recovery", trouble) for trouble in record.troubles),
        *check_verdicts(history), *check_reasons(record, history), *check_causes(history),
        *check_stamps(history), *check_lateness(record, history), *check_refusals(record),
        *check_same_bytes(record), *check_late_log(record, history),
        *check_late_view(record, history), *check_notices(record),
        *check_subscriptions(record.subscriptions),
        *(breach for read in record.reads for breach in check_answer(read, history)),
        *(breach for fleet in record.fleets for breach in check_frames(fleet)),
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


def check_reasons(record: Record, history: History) -> Breaches:
    """Nothing is rejected for a reason that cannot apply to it."""
    for write in record.writes:
        if write.status in ("late", "future") and write.time is None:
            yield Breach("P10", f"a record with no time of its own was rejected: {write}")
        if write.status == "cause_rejected" and all(
                was_there(history.sendings[n], write, record.retention) for n in write.causes):
            yield Breach("P5", f"an effect of saved causes was rejected: {write}")
        too_old = record.retention is not None and "retention" in write.error
        refused = write.status == "invalid" or (write.status == "unknown" and not too_old)
        if refused and not write.rivalled:
            yield Breach("P10", f"a sound record of a sensor's only writer was refused: {write}")
        if write.status == "conflict" and not write.reuses_key:
            yield Breach("retry", f"a true retry was called a conflict: {write}")


def was_there(cause: list[Write], effect: Write, retention: int | None) -> bool:
    """A cause is given up if its stream closes first, and cannot be found once it has expired."""
    return (any(each.status == "saved" and each.answered < effect.sent for each in cause)
            and (retention is None or (effect.answered - cause[0].sent + 1) * 1e9 < retention))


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


def check_lateness(record: Record, history: History) -> Breaches:
    """No record is stored if its time had been read before it was first sent."""
    answered = sorted((read.ended, read.end) for read in record.reads
                      if read.code == 0 and not read.prefix and read.kind != "late")
    stable = [0]
    for _, end in answered:
        stable.append(max(stable[-1], end))
    for number, stamp in history.stamps.items():
        write = history.sendings[number][0]
        final = stable[bisect_right(answered, (write.sent, 0))]
        if min(stamp, write.time or stamp) <= final:
            yield Breach("P7", f"{write} was stored, though {final} was stable already")


def check_refusals(record: Record) -> Breaches:
    for read in (read for read in record.reads if read.code != 0):
        # A stream may fail part-way, but never because its span was not stable.
        if read.printed and (read.kind not in ("range", "late") or read.code == UNSTABLE):
            yield Breach("P6", f"the refused {read} printed {read.printed} bytes")
        if read.code == UNSTABLE and read.ended - read.began < read.wait_s:
            yield Breach("P6", f"{read} was refused before its {read.wait_s} s: {read.error}")
        upgrading = any(first < read.began and read.ended < last for first, last in record.upgrades)
        if read.code == UNAVAILABLE and upgrading and read.replica is None:
            yield Breach("upgrade", f"{read} was not served during the upgrade: {read.error}")
        if read.code == EXPIRED:
            if not may_have_expired(read, record):
                yield Breach("P3", f"{read} should still be kept: {read.error}")
        elif read.final or read.code not in (UNSTABLE, UNAVAILABLE):
            yield Breach("P2", f"{read} exited {read.code}: {read.error}")


def may_have_expired(read: Read, record: Record) -> bool:
    oldest = read.start if read.kind in ("range", "summary", "late") else read.end
    held = any(start <= oldest and read.end <= end for start, end in record.holds)
    return (record.retention is not None and not held and "expired" in read.error
            and oldest < read.ended_wall + MAX_SKEW - record.retention)


def check_same_bytes(record: Record) -> Breaches:
    first: dict[tuple[object, ...], Read] = {}
    for read in record.reads:
        if read.code == 0 and read.fingerprint and read.kind != "late":
            other = first.setdefault((read.kind, read.start, read.end, read.prefix, read.revision),
                                     read)
            if other.fingerprint != read.fingerprint:
                yield Breach("P3", f"{read} differs from the one from replica {other.replica}")


def check_late_log(record: Record, history: History) -> Breaches:
    rejected = [write for write in record.writes if write.status in REJECTIONS]
    for read in (read for read in record.reads if read.kind == "late" and read.code == 0):
        logged = Counter(row.number for row in read.rows)
        wrong = [n for n, count in logged.items() if count > 1 or n in history.stamps]
        missing = sorted({write.number for write in rejected if not read.start
                          or read.start < (write.time or 0) <= read.end} - set(logged))
        if wrong or missing:
            yield Breach("late log", f"{read} lacks {missing[:5]}; repeats or saved: {wrong[:5]}")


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
    # A read that names no revision takes one with every late record so far that it could show,
    # unless it may ask only one replica.
    logged_by: dict[tuple[str, LateRow], int] = {}
    chosen = [(read.revision or 0, read) for read in reads
              if read.chose_revision and read.replica is None]
    for write in record.writes:
        if write.time and write.status in REJECTIONS and write.status != "future":
            for revision, read in chosen:
                if (write.answered < read.began and write.time <= read.end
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
        if read.kind != "range" or read.code or read.with_late or read.noticed is None:
            continue
        first, last = (bisect_right(late, (at + 1,)) for at in (read.start, read.end))
        sensors = {sensor for _, answered, sensor in late[first:last]
                   if answered < read.began and sensor.startswith(read.prefix)}
        if read.noticed < len(sensors) and read.replica is None:
            yield Breach("notice", f"{read} told of {read.noticed} of {sorted(sensors)}")


def check_answer(read: Read, history: History) -> Breaches:
    """The answer is exactly what the history says."""
    if read.kind == "late":
        return
    for row in read.rows:
        if not was_sent(row, history):
            yield Breach("P4", f"{read} has {row}, which nobody sent")
    if read.code != 0 or read.kind == "raw":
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
    if read.kind == "range" and any(a.stamp > b.stamp for a, b in zip(read.rows, read.rows[1:])):
        yield Breach("P3", f"{read} is out of order")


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
