"""What reads must give, worked out the slow way from what was written."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

Span = tuple[int, int]


class Row(NamedTuple):
    stamp: int
    values: dict[str, Any]
    bad: bool
    late: bool

    def good(self, channel: str) -> bool:
        return not self.bad and not math.isnan(self.values[channel])


@dataclass
class Sensor:
    rate: int
    names: list[tuple[int, str]]  # Each after its instant.
    rows: list[Row] = field(default_factory=list)

    def name_at(self, instant: int) -> str:
        return [name for after, name in self.names if after < instant][-1]

    def view(self, with_late: bool) -> list[Row]:
        return sorted((row for row in self.rows if with_late or not row.late),
                      key=lambda row: row.stamp)

    def events(self, span: Span, with_late: bool, channel: str,
               condition: Callable[[Any], bool] | None) -> Iterator[tuple[int, bool]]:
        state = None
        for row in self.view(with_late):
            if not row.good(channel):
                continue
            before, state = state, (condition or bool)(row.values[channel])
            first_counts = state and (condition is not None or self.rate == 0)
            if span[0] < row.stamp <= span[1] and (
                    first_counts if before is None else before != state):
                yield row.stamp, state

    def first_event_in_doubt(self, span: Span, with_late: bool, channel: str, edge: int) -> bool:
        """Whether it rests on a value from before the picture at the edge of what is kept."""
        rows = self.view(with_late)
        oldest = [row for row in rows if row.stamp <= edge][-1:]
        known = oldest + [row for row in rows if edge < row.stamp <= span[0]]
        return bool(oldest) and not any(row.good(channel) for row in known) and any(
            row.good(channel) for row in rows if span[0] < row.stamp <= span[1])

    def summary(self, span: Span, with_late: bool, channel: str) -> tuple[Any, ...] | None:
        """The count, least, greatest and bad."""
        rows = [row for row in self.view(with_late) if span[0] < row.stamp <= span[1]]
        values = [row.values[channel] for row in rows if row.good(channel)]
        bounds = (min(values), max(values)) if values else ("NaN", "NaN")
        return (len(values), *bounds, sum(row.bad for row in rows)) if rows else None

    def late(self, span: Span) -> list[int]:
        return sorted(row.stamp for row in self.rows if row.late and span[0] < row.stamp <= span[1])

    def gaps(self, span: Span, with_late: bool) -> Iterator[tuple[int, int, int | None]]:
        """Of one that has a rate, and no late record before its first."""
        period = 10**9 // self.rate
        stamps = [row.stamp for row in self.view(False) if row.stamp <= span[1]]
        for last, following in zip(stamps, [*stamps[1:], None]):
            end = following or span[1]
            last_due = end - period - period * 3 // 2000 if following else end
            if 2 * (end - last) > 3 * period and last_due > span[0]:
                gap = max(last, span[0]), end
                yield *gap, len(self.late(gap)) if with_late else None
