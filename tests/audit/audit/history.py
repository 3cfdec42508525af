"""What the store must hold, going by all that its clients were told."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from .record import Record, Write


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
        whole = any(read.kind == "range" and read.final and read.code == 0
                    and read.start <= record.origin for read in record.reads)
        self.unseen = [] if whole else [
            writes[0] for number, writes in self.sendings.items()
            if number not in self.stamps and any(write.status is None for write in writes)]

    def span(self, start: int, end: int, prefix: str) -> Iterator[tuple[str, range]]:
        """For each sensor with records in (start, end], where they are in `by_sensor`."""
        for sensor, records in self.by_sensor.items():
            first, last = (bisect_right(records, (at + 1, -1)) for at in (start, end))
            if first < last and sensor.startswith(prefix):
                yield sensor, range(first, last)
