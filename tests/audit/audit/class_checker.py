"""Judges the reads of one class. They must put each sensor in one class at each instant."""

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
        # For each sensor and instant: its class, and the earliest end of a read that showed so.
        self._seen: dict[str, dict[int, tuple[str, float]]] = defaultdict(dict)

    def _saved_by(self, number: int) -> float:
        return min((write.answered for write in self._history.sendings[number]
                    if write.status == "saved"), default=math.inf)

    def _note(self, read: Read, sensor: str, is_there: bool) -> Breaches:
        name = read.of_class if is_there else _opposite(read.of_class)
        known, ended = self._seen[sensor].get(read.end, (name, read.ended))
        self._seen[sensor][read.end] = known, min(ended, read.ended)
        if known != name:
            yield Breach("D80", f"by the {read} and another, '{sensor}' is in both classes or in "
                                "neither")

    def check_rows(self, read: Read) -> Breaches:
        """Of each sensor it has all that a read of every class has, or nothing."""
        history = self._history
        got = {(row.stamp, row.number) for row in read.rows}
        if len(got) < len(read.rows):
            yield Breach("D79", f"{read} has a record twice")
        for sensor, span in history.span(read.start, read.end, read.prefix):
            whole = {history.by_sensor[sensor][index]
                     for index in (span if read.kind == "range" else span[-1:])}
            if whole & got and whole - got:
                yield Breach("D79", f"{read} has '{sensor}', but lacks {sorted(whole - got)[:3]}")
            yield from self._note(read, sensor, bool(whole & got))
            got -= whole
        if got:
            yield Breach("D79", f"{read} has what a read of all classes has not: {sorted(got)[:3]}")

    def check_summary(self, read: Read) -> Breaches:
        stored = {sensor: len(span)
                  for sensor, span in self._history.span(read.start, read.end, read.prefix)}
        for sensor in {*stored, *read.counts}:
            least, count = stored.get(sensor, 0), read.counts.get(sensor, 0)
            if count and not least <= count <= least + len(self._history.unseen):
                yield Breach("D79", f"{read} counts {count} records of '{sensor}', not {least}")
            if least:
                yield from self._note(read, sensor, count > 0)

    def check_digest(self, read: Read) -> Breaches:
        """It is of the class's groups, which have only sensors that were to be moved there."""
        stayed = either = 0
        for sensor, span in self._history.span(read.start, read.end, read.prefix):
            first_move = min(self._moves[sensor, CLASSES[1]], default=math.inf)
            for _, number in self._history.by_sensor[sensor][span.start:span.stop]:
                has_stayed = first_move == math.inf or self._saved_by(number) < first_move
                stayed, either = stayed + has_stayed, either + (not has_stayed)
        least, count = stayed * (read.of_class == CLASSES[0]), read.counts.get("", 0)
        if not least <= count <= least + either + len(self._history.unseen):
            yield Breach("D79", f"{read} counts {count} records, not {least} to {least + either}")

    def check_changes(self, sensor: str) -> Breaches:
        """Each change of class took a command of its own, which began before a read showed it."""
        present = CLASSES[0]
        unused = {name: sorted(self._moves[sensor, name]) for name in CLASSES}
        for at, (name, ended) in sorted(self._seen[sensor].items()):
            if name != present and not (unused[name] and unused[name].pop(0) < ended):
                yield Breach("D80", f"'{sensor}' went to the class '{name}' unasked, by {at}")
            present = name


def check_classes(record: Record, history: History) -> Breaches:
    classes = Classes(record, history)
    checks = {"range": classes.check_rows, "picture": classes.check_rows,
              "summary": classes.check_summary, "digest": classes.check_digest}
    for read in record.reads:
        if read.of_class and read.code == 0 and read.kind in checks:
            yield from checks[read.kind](read)
    for sensor in history.by_sensor:
        yield from classes.check_changes(sensor)
