"""Holds each window of a summary to the records that were sent, whether or not they are kept."""

import math
from bisect import bisect_right
from collections.abc import Iterator

from .history import History
from .record import Breach, Record
from .values import values_of


def check_summaries(record: Record, history: History) -> Iterator[Breach]:
    """`check_counts` sees that no window is missing."""
    doubtful = {write.sensor for write in history.unseen}
    windows = {window: read for read in record.reads if read.code == 0 and not read.of_class
               for window in read.windows}
    columns: dict[tuple[str, str], list[float]] = {}
    for window, read in windows.items():
        records = history.by_sensor.get(window.sensor, [])
        first, last = (bisect_right(records, (at + 1, -1)) for at in (window.start, window.end))
        if window.sensor in doubtful and window.records > last - first:
            continue
        if (key := (window.sensor, window.channel)) not in columns:
            columns[key] = [values_of(window.sensor, number)[window.channel]
                            for _, number in records]
        values = columns[key][first:last]
        true = values and window._replace(records=len(values), least=min(values),
                                          mean=math.fsum(values) / len(values),
                                          greatest=max(values))
        if window != true:
            yield Breach("D83" if record.rolls_up(read) else "D19",
                         f"{read} has {window}, where the records give {true}")
