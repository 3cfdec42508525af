"""The faults of classes, triggers, rollups and bridges that the audit's checker must notice."""

import math
import sys
from collections.abc import Callable

import pytest
from harness import ROOT

sys.path.insert(0, str(ROOT / "tests" / "audit"))
from audit.bays import Faults  # noqa: E402
from audit.bridges import check_bridged  # noqa: E402
from audit.checker import check  # noqa: E402
from audit.history import History  # noqa: E402
from audit.record import (EXPIRED, ROLLUP_STEP, Firing, Hold, Listing, Move, Read,  # noqa: E402
                          Record, Row, Trigger, Window, Write)
from audit.trigger_checker import check_triggers  # noqa: E402

S = 10**9
SENSOR = "w0/level"
# By stamp. A record's level is a seventh of its number, which wraps at 3,001.
NUMBERS = {10: 7, 20: 2800, 30: 2807, 40: 3008, 50: 5801, 60: 6009}


def rows(*stamps: int) -> list[Row]:
    return [Row(NUMBERS[stamp], SENSOR, stamp, stamp, True) for stamp in stamps]


class Example(Record):
    """One sensor has three records in the default class, two in the other, and then comes back."""

    def __init__(self) -> None:
        super().__init__(rolled_up_from=0, cut_short=20 * S, holds=[Hold(15, 22), Hold(45, 52)],
                         moves=[Move("w0/*", "other", 3.5), Move("*/level", "default", 5.5)])
        self.writes = [Write(number, SENSOR, answered=stamp / 10, status="saved", stamp=stamp)
                       for stamp, number in NUMBERS.items()]
        self.quick = self.read("range", 70, "default", 10, 20, 30, 40, 50, 60)
        self.slow = self.read("range", 55, "other", 10, 20, 30, 40, 50)
        self.before = self.read("picture", 25, "default", 20)
        self.not_yet = self.read("picture", 25, "other")
        self.staying = self.read("picture", 32, "default", 30)
        self.gone = self.read("picture", 35, "default")
        self.silent = self.read("picture", 35, "other", 30)
        self.long_gone = self.read("picture", 45, "default")
        self.arrived = self.read("picture", 45, "other", 40)
        self.back = self.read("picture", 60, "default", 60)
        self.digest = self.read("digest", 45, "other")
        self.digest.counts = {"": 1}
        self.left_behind = self.read("digest", 45, "default")
        self.left_behind.counts = {"": 3}

        self.firings = [Firing(20, SENSOR, 400), Firing(50, SENSOR, 400)]
        self.spans = [(15, 22), (45, 52)]
        self.trigger = Trigger("high", "v > 300", (300, math.inf), 5, 2,
                               [Listing(self.firings, self.spans)])
        self.triggers = [self.trigger]
        self.held = self.read("range", 22, "", 20)
        change(self.held, start=15, ended_wall=30 * S)

        self.summary, self.rolled_up = (self.read("summary", 3 * ROLLUP_STEP, "") for _ in range(2))
        change(self.summary, self.rolled_up, counts={SENSOR: 6},
               windows=[Window(SENSOR, "v", 0, ROLLUP_STEP, 6, 1, 1204 / 6, 401)])
        self.rolled_up.ended_wall = 30 * S

    def read(self, kind: str, end: int, of_class: str, *stamps: int) -> Read:
        self.reads.append(Read(kind, end, of_class=of_class, ended=9, fingerprint=f"of {of_class}",
                               rows=rows(*stamps)))
        return self.reads[-1]


def change(*targets: object, **fields: object) -> None:
    for target in targets:
        vars(target).update(fields)


def expire(read: Read, **fields: object) -> None:
    change(read, code=EXPIRED, error="expired", rows=[], **fields)


def alter_window(read: Read, **fields: float) -> None:
    read.windows = [read.windows[0]._replace(**fields)]  # type: ignore[arg-type]


def miss_a_firing(record: Example, skipped: tuple[int, int], retention: int | None) -> None:
    record.firings.pop(0), record.spans.pop(0)
    record.trigger.skipped, record.retention = [skipped], retention


def fire_unseen(record: Example, stamp: int) -> None:
    """A record between the fourth and the fifth had no answer, and was never read."""
    record.writes.append(Write(5794, SENSOR))
    record.firings[1], record.spans[1] = Firing(stamp, SENSOR, 399), (stamp - 5, stamp + 2)


Plant = Callable[[Example], object]

GRANTED: list[Plant] = [
    lambda r: None,
    lambda r: r.gone.rows.append(r.silent.rows.pop()),
    lambda r: change(r.staying, rows=[]),
    lambda r: fire_unseen(r, 45),
    lambda r: expire(r.rolled_up, end=3 * ROLLUP_STEP + 1),
    lambda r: expire(r.rolled_up, start=-3 * ROLLUP_STEP),
    lambda r: expire(r.held, start=14),
]

PLANTED: list[tuple[str, Plant]] = [
    ("but lacks", lambda r: r.slow.rows.pop()),
    ("but lacks", lambda r: change(r.slow, rows=rows(40, 50))),
    ("both classes or in neither", lambda r: r.silent.rows.clear()),
    ("both classes or in neither", lambda r: change(r.gone, rows=rows(30))),
    ("both classes or in neither", lambda r: change(r.not_yet, rows=rows(20))),
    ("both classes or in neither", lambda r: r.read("summary", 45, "other")),
    ("a record twice", lambda r: r.slow.rows.append(r.slow.rows[-1])),
    ("out of order", lambda r: r.slow.rows.reverse()),
    ("nobody sent", lambda r: change(r.back, rows=[rows(60)[0]._replace(intact=False)])),
    ("all classes has not", lambda r: change(r.long_gone, rows=rows(30))),
    ("all classes has not", lambda r: change(r.back, rows=rows(30))),
    ("unasked", lambda r: r.read("picture", 65, "default")),
    ("unasked", lambda r: r.read("picture", 15, "default")),
    ("unasked", lambda r: change(r.staying, end=38)),
    ("unasked", lambda r: r.moves.pop()),
    ("unasked", lambda r: change(r.gone, ended=3)),
    ("unasked", lambda r: change(r, moves=[Move("w1/*", "other", 3.5), r.moves[1]])),
    ("counts 3", lambda r: change(r.read("summary", 45, "other"), counts={SENSOR: 3})),
    ("counts 2", lambda r: change(r.digest, counts={"": 2})),
    ("counts 2", lambda r: change(r.left_behind, counts={"": 2})),
    ("differs", lambda r: change(r.read("picture", 35, "default"), fingerprint="another")),

    ("missed", lambda r: (r.firings.pop(), r.spans.pop())),
    ("missed", lambda r: miss_a_firing(r, (20, 30), retention=60 * S)),
    ("missed", lambda r: miss_a_firing(r, (10, 20), retention=None)),
    ("missed", lambda r: miss_a_firing(r, (10, 20), retention=60 * S)),
    ("skipped", lambda r: r.trigger.skipped.append((0, 5))),
    ("twice", lambda r: r.firings.append(r.firings[-1])),
    ("nothing began there", lambda r: r.firings.append(Firing(30, SENSOR, 401))),
    ("nothing began there", lambda r: r.firings.append(r.firings.pop()._replace(value=401))),
    ("nothing began there", lambda r: fire_unseen(r, 35)),
    ("no longer lists", lambda r: r.trigger.listings.append(Listing([], []))),
    ("just the spans", lambda r: r.spans.pop()),
    ("just the spans", lambda r: change(r.trigger, before=6)),
    ("just the spans", lambda r: change(r.trigger, after=1)),
    ("just the spans", lambda r: change(r.trigger, before=6, skipped=[(0, 5)])),
    ("just the spans", lambda r: change(r.trigger, after=1, skipped=[(0, 5)])),
    ("still be kept", lambda r: expire(r.held)),
    ("lacks 1", lambda r: r.held.rows.clear()),

    ("still be kept", lambda r: expire(r.rolled_up)),
    ("differs", lambda r: change(r.rolled_up, fingerprint="another")),
    ("counts 0", lambda r: change(r.rolled_up, counts={}, windows=[])),
    ("the records give", lambda r: alter_window(r.rolled_up, records=5)),
    ("the records give", lambda r: alter_window(r.rolled_up, records=7)),
    ("the records give", lambda r: alter_window(r.rolled_up, least=400)),
    ("the records give", lambda r: alter_window(r.rolled_up, greatest=400)),
    ("the records give", lambda r: alter_window(r.rolled_up, mean=math.nextafter(1204 / 6, 0))),
    ("the records give", lambda r: alter_window(r.rolled_up, start=60)),
]


@pytest.mark.parametrize("plant", GRANTED)
def test_the_checker_grants(plant: Plant) -> None:
    plant(record := Example())
    assert check(record) == []


@pytest.mark.parametrize("words, plant", PLANTED)
def test_the_checker_notices(words: str, plant: Plant) -> None:
    plant(record := Example())
    assert any(words in breach.what for breach in check(record)), check(record)


@pytest.mark.parametrize("classes, sensors, holds, is_right", [
    (True, "aba", [(5, 15), (15, 35)], True), (False, "aba", [(5, 15), (15, 35)], False),
    (True, "aaa", [(5, 15), (15, 35)], False), (True, "aba", [(5, 15), (15, 25), (25, 35)], False),
    (True, "aba", [(5, 35), (5, 35)], False), (True, "aba", [(5, 17), (15, 35)], False)])
def test_holds_overlap_only_where_another_class_has_bridged_them(
        classes: bool, sensors: str, holds: list[tuple[int, int]], is_right: bool) -> None:
    firings = [Firing(10 * place, sensor, 400) for place, sensor in enumerate(sensors, 1)]
    record = Record(classes={1: "other"} if classes else {},
                    triggers=[Trigger("high", "", (300, 500), 5, 5, [Listing(firings, holds)])])
    promises = [breach.promise for breach in check_triggers(record, History(record))]
    assert ("D82" not in promises) == is_right


@pytest.mark.parametrize("fired, held, words", [
    ([1], {1}, []), ([1, 2], {1, 2}, []), ([2], {2}, ["missed"]), ([1, 1], {1}, ["made"]),
    ([1, 3], {1, 3}, ["made"]), ([1, 2], {2}, ["did"])])
def test_each_fault_of_a_bay_must_fire_once_and_be_held(fired: list[int], held: set[int],
                                                        words: list[str]) -> None:
    faults = Faults({1: 10}, {2}, {"a": fired}, {"a": held})
    assert [breach.what.split()[3] for breach in faults.breaches()] == words


def test_a_bridged_value_that_is_lost_or_repeated_is_noticed() -> None:
    def broken(stored: list[int], consumed: list[int]) -> list[str]:
        accepted, has, got = ([("a", n) for n in each] for each in ([1, 2, 3], stored, consumed))
        return [breach.promise for breach in check_bridged(accepted, has, [("a", 3)], got)]

    assert broken([1, 2], [2, 1]) == []
    assert broken([1], [1]) == broken([1, 2, 2], [1, 2, 2]) == ["D86"]
    assert broken([1, 2], [1]) == broken([1, 2], [1, 2, 2]) == ["D87"]
