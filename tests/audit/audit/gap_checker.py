"""Judges the gaps of sensors with no rate. Those are the times when their scripts were away."""

from bisect import bisect_right
from collections.abc import Iterator

from .history import History
from .record import Breach, Gap, Read, Record


def check_absences(record: Record, history: History) -> Iterator[Breach]:
    """A group has room for more absences of a few sensors than an audit makes."""
    reads = [read for read in record.reads if read.kind == "gaps" and read.code == 0]
    for gap in {gap for read in reads for gap in read.gaps}:
        records = history.by_sensor[gap.sensor]
        first, last = (bisect_right(records, (at, 2**63))
                       for at in (gap.start, gap.end - 1))
        for stamp, number in records[first:last]:
            yield Breach("D15", f"{gap} has a record at {stamp}: {history.sendings[number][0]}")
    whole = [read for read in reads if read.final and not read.prefix and not read.restored]
    if not whole:
        return
    last_read = max(whole, key=lambda read: read.end - read.start)
    for read in reads:
        ours, theirs = _covered(read, last_read), _covered(last_read, read)
        if read.superseded:
            # A reader of 0.8.0 leaves out the time when a script had a sensor and saved nothing.
            ours = {_around(gap, theirs) for gap in ours}
            theirs -= {gap for gap in theirs - ours if _may_be_a_scripts(gap, last_read, read)}
        if differ := ours ^ theirs:
            yield Breach("D15", f"the {read} and the {last_read} differ in {sorted(differ)[:4]}")


def _covered(read: Read, other: Read) -> set[Gap]:
    """Its gaps, cut to the other's span and sensors."""
    cut = (Gap(gap.sensor, max(gap.start, other.start), min(gap.end, other.end))
           for gap in read.gaps if gap.sensor.startswith(other.prefix))
    return {gap for gap in cut if gap.start < gap.end}


def _around(gap: Gap, true: set[Gap]) -> Gap:
    return next((each for each in true if each.sensor == gap.sensor
                 and each.start <= gap.start and gap.end <= each.end), gap)


def _may_be_a_scripts(gap: Gap, whole: Read, read: Read) -> bool:
    """A script takes a sensor on only after a silence, which must then lie before the span."""
    return gap.start == max(read.start, whole.start)
