"""Judges the view with late records, and subscriptions, for any dataset."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .frames import Subscription
from .record import Breach

MARGIN_MAX = 1_000_000  # A report's picture is taken a little after its time.


class LateRow(NamedTuple):
    stamp: int
    number: int


class View(NamedTuple):
    """What one picture or range with late records showed of one sensor."""

    read: str
    kind: str
    start: int
    end: int
    revision: int
    sensor: str
    late: set[LateRow]
    latest_saved: int


def check_views(views: list[View], logged_by: dict[tuple[str, LateRow], int]) -> Iterator[Breach]:
    """A record that is known to be in one revision is in every read of it, or of a later one."""
    since = dict(logged_by)
    for view in views:
        for row in view.late:
            since[view.sensor, row] = min(view.revision, since.get((view.sensor, row), 2**63))
    by_sensor = defaultdict(list)
    for sensor, row in sorted(since):
        by_sensor[sensor].append(row)
    for view in views:
        start = view.start
        if view.kind == "picture":
            start = max(view.latest_saved, max(view.late, default=LateRow(1, 0)).stamp - 1)
        rows = by_sensor[view.sensor]
        first, last = (bisect_right(rows, (at + 1, -1)) for at in (start, view.end))
        wanted = {row for row in rows[first:last] if since[view.sensor, row] <= view.revision}
        if view.kind == "picture":  # Of two with one stamp, either may be shown.
            latest = max((row.stamp for row in wanted), default=0)
            tied = {row for row in wanted if row.stamp == latest}
            wanted = set(list(tied & view.late or tied)[:1])
        if wanted != view.late:
            yield Breach("late view", f"of {view.sensor}, the {view.read} lacks the late "
                                      f"{sorted(wanted - view.late)[:3]}, and adds "
                                      f"{sorted(view.late - wanted)[:3]}")


def check_subscriptions(subscriptions: list[Subscription]) -> Iterator[Breach]:
    for each in subscriptions:
        period = 10**9 // each.rate
        for report, at in enumerate(each.instants, each.after // period + 1):
            if not 0 <= at - report * period < MARGIN_MAX:
                yield Breach("subscription", f"{at} came in place of the report {report * period}")
                break
