"""Judges the reads of one class. Together they must put each record in one class, for ever."""

import math
from collections import defaultdict
from collections.abc import Iterator
from fnmatch import fnmatchcase

from .history import History
from .record import CLASSES, Breach, Read, Record

Breaches = Iterator[Breach]


def _opposite(name: str) -> str:
    return CLASSES[name == CLASSES[0]]


class Classes:
    def __init__(self, record: Record, history: History) -> None:
        self._history = history
        # When each command began that may have moved a sensor to a class.
        self._moves = {(sensor, name): [move.began for move in record.moves
                                        if move.to_class == name and fnmatchcase(sensor, move.glob)]
                       for sensor in history.by_sensor for name in CLASSES}
        self._class_of: dict[int, str] = {}  # By number. Retention may take one before it is known.
        self._shown_at: dict[int, int] = {}  # The latest picture that has it.
        self._left_out_at: dict[int, int] = {}  # The earliest that lacks it, while it is the last.

    def _was_asked(self, sensor: str, to_class: str, before: float) -> bool:
        return any(began < before for began in self._moves[sensor, to_class])

    def _saved_by(self, number: int) -> float:
        return min((write.answered for write in self._history.sendings[number]
                    if write.status == "saved"), default=math.inf)

    def learn(self, read: Read) -> Breaches:
        """A range also shows that the records which it lacks are in the other class."""
        history = self._history
        possible = {history.by_sensor[sensor][index]
                    for sensor, span in history.span(read.start, read.end, read.prefix)
                    for index in (span if read.kind == "range" else span[-1:])}
        got = {(row.stamp, row.number) for row in read.rows}
        if len(got) < len(read.rows):
            yield Breach("D79", f"{read} has a record twice")
        if extra := sorted(got - possible):
            yield Breach("D79", f"{read} has what a read of all classes has not: {extra[:3]}")
        for stamp, number in possible if read.kind == "range" else got & possible:
            name = read.of_class if (stamp, number) in got else _opposite(read.of_class)
            if self._class_of.setdefault(number, name) != name:
                yield Breach("D79", f"by the {read} and another, record {number} at {stamp} "
                                    "is in both classes or in neither")

    def check_picture(self, read: Read) -> Breaches:
        """It has each sensor's last record if that is of the class, unless the sensor has left."""
        shown = {row.number for row in read.rows}
        for sensor, span in self._history.span(0, read.end, read.prefix):
            stamp, number = self._history.by_sensor[sensor][span[-1]]
            if number in shown:
                self._shown_at[number] = max(read.end, self._shown_at.get(number, read.end))
            elif self._class_of.get(number) == read.of_class:
                self._left_out_at[number] = min(read.end, self._left_out_at.get(number, read.end))
                if stamp == read.end or not self._was_asked(sensor, _opposite(read.of_class),
                                                            read.ended):
                    yield Breach("D80", f"{read} lacks '{sensor}', which had not left")

    def check_counts(self, read: Read) -> Breaches:
        known: dict[str, list[str | None]] = defaultdict(list)
        for sensor, span in self._history.span(read.start, read.end, read.prefix):
            known["" if read.kind == "digest" else sensor] += [
                self._class_of.get(number)
                for _, number in self._history.by_sensor[sensor][span.start:span.stop]]
        for sensor in {*known, *read.counts}:
            least, count = known[sensor].count(read.of_class), read.counts.get(sensor, 0)
            if not least <= count <= least + known[sensor].count(None) + len(self._history.unseen):
                yield Breach("D79", f"{read} counts {count} records of '{sensor}*', not {least}")

    def check_changes(self, sensor: str) -> Breaches:
        """Each change of class was asked for."""
        present = CLASSES[0]
        for stamp, number in self._history.by_sensor[sensor]:
            former, present = present, self._class_of.get(number, present)
            if former != present and not self._was_asked(sensor, present, self._saved_by(number)):
                yield Breach("D80", f"'{sensor}' went to the class '{present}' unasked, at {stamp}")

    def check_departures(self, sensor: str) -> Breaches:
        """A sensor is missing between two records of one class only if it left and came back."""
        numbers = [number for _, number in self._history.by_sensor[sensor]]
        round_trips: dict[str, list[int]] = defaultdict(list)
        for number, following in zip(numbers, [*numbers[1:], 0]):
            if at := self._left_out_at.get(number):
                if self._shown_at.get(number, 0) >= at:
                    yield Breach("D80", f"'{sensor}' had left by {at}, yet a picture has it since")
                if self._class_of.get(following) == self._class_of[number]:
                    round_trips[self._class_of[number]].append(at)
        for name, instants in round_trips.items():
            if len(instants) > min(len(self._moves[sensor, each]) for each in CLASSES):
                yield Breach("D80", f"pictures of '{name}' lack '{sensor}' more often than it "
                                    f"left and came back, as at {instants[:3]}")


def check_classes(record: Record, history: History) -> Breaches:
    reads = [read for read in record.reads if read.of_class and read.code == 0]
    classes = Classes(record, history)
    for read in reads:
        if read.kind in ("range", "picture"):
            yield from classes.learn(read)
    for read in reads:
        if read.kind == "picture":
            yield from classes.check_picture(read)
        elif read.kind in ("digest", "summary"):
            yield from classes.check_counts(read)
    for sensor in history.by_sensor if reads else ():
        yield from classes.check_changes(sensor)
        yield from classes.check_departures(sensor)
