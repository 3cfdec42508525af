"""Works out each trigger's firings and holds from the history, and compares what was listed."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from .frames import NEVER
from .history import History
from .record import Breach, Firing, Record, Trigger
from .values import is_level, level_of

HOLDS_MAX = 100

Span = tuple[int, int]


def _beginnings(trigger: Trigger, history: History) -> Iterator[Firing]:
    low, high = trigger.between
    for sensor in filter(is_level, history.by_sensor):
        was_met = False
        for stamp, number in history.by_sensor[sensor]:
            is_met = low < level_of(number) < high
            if is_met and not was_met:
                yield Firing(stamp, sensor, level_of(number))
            was_met = is_met


def _is_in_doubt(firing: Firing, history: History) -> bool:
    """A record that had no answer, and expired unread, may be this one or the one before it."""
    records = [(0, 0), *history.by_sensor.get(firing.sensor, []), (NEVER, NEVER)]
    place = bisect_left(records, (firing.stamp, 0))
    return any(write.sensor == firing.sensor
               and records[place - 1][1] < write.number < records[place][1]
               for write in history.unseen)


def missed_firings(trigger: Trigger, record: Record, history: History) -> list[Firing]:
    firings, holds = trigger.listings[-1]
    full_from = holds[-1][1] - trigger.after if len(holds) >= HOLDS_MAX else NEVER
    return [firing for firing in sorted(Counter(_beginnings(trigger, history)) - Counter(firings))
            if firing.stamp <= full_from and not _is_in_doubt(firing, history)]


def _joined(spans: list[Span]) -> list[Span]:
    joined: list[Span] = []
    for start, end in sorted(spans):
        if joined and joined[-1][1] >= start:
            joined[-1] = joined[-1][0], max(joined[-1][1], end)
        else:
            joined.append((start, end))
    return joined


def _spans_around(firings: list[Firing], trigger: Trigger) -> list[Span]:
    return _joined([(stamp - max(trigger.before, 1), stamp + trigger.after)
                    for stamp, _, _ in firings])


def _is_bridged(one: Span, other: Span, firings: list[Firing], trigger: Trigger) -> bool:
    """Two holds were apart, until a firing between them was logged after another sensor's."""
    spans = {each: _spans_around([each], trigger)[0] for each in firings}
    first, second = ([each for each, (start, end) in spans.items() if low <= start and end <= high]
                     for low, high in (one, other))
    return (_spans_around(first, trigger) == [one] and _spans_around(second, trigger) == [other]
            and any(spans[ahead][0] > spans[min(first)][1] and ahead.sensor != each.sensor
                    and each.stamp < ahead.stamp
                    for each in {*first, *second} if spans[each][0] <= one[1]
                    and other[0] <= spans[each][1] for ahead in {*second} - {*first}))


def check_triggers(record: Record, history: History) -> Iterator[Breach]:
    for trigger in (trigger for trigger in record.triggers if trigger.listings):
        name, (firings, holds) = f"the trigger '{trigger.name}'", trigger.listings[-1]
        for firing in missed_firings(trigger, record, history):
            yield Breach("D81", f"{name} missed {firing}")
        for firing in Counter(firings) - Counter(_beginnings(trigger, history)):
            if firings.count(firing) > 1 or not _is_in_doubt(firing, history):
                yield Breach("D81", f"{name} has {firing} twice, or though nothing began there")
        if gone := {each for listing in trigger.listings for each in listing.firings} - {*firings}:
            yield Breach("D81", f"{name} no longer lists {sorted(gone)[:3]}")
        if trigger.skipped:
            yield Breach("D81", f"{name} skipped {trigger.skipped[:3]}")
        for one, other in pairwise(sorted(holds)):
            if one[1] >= other[0] and not (record.classes and
                                           _is_bridged(one, other, firings, trigger)):
                yield Breach("D82", f"{name} has not joined the holds {one} and {other}")
        if (holds := _joined(holds)) != (least := _spans_around(firings, trigger)):
            yield Breach("D82", f"{name} does not hold just the spans of its firings: "
                                f"{sorted({*holds} ^ {*least})[:4]}")
