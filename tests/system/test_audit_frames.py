"""The faults that the audit must notice among sensors that report in step."""

import dataclasses
import socket
import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import ROOT

sys.path.insert(0, str(ROOT / "tests" / "audit"))
from audit.concentrator import TURN_ON, Concentrator, Switch, framed  # noqa: E402
from audit.frame_checker import check_frames  # noqa: E402
from audit.frames import (CHANNELS, EVENT, GAP, MANGLED, ROW, WINDOW, Array,  # noqa: E402
                          Failure, Frame, FrameRead, FrameRecord, Refusal, Rename, Span,
                          Subscription, check_value, rows_of)
from audit.jobs import Flag  # noqa: E402

S = 10**9


def rows(*cells: tuple[int, int]) -> Array:
    """Of (frame, sensor). Frame n is taken at n + 1 seconds."""
    return np.array([(sensor, frame, (frame + 1) * S) for frame, sensor in cells], ROW)


def whole(*frames: int) -> Array:
    return rows(*((frame, sensor) for frame in frames for sensor in range(3)))


class Example(FrameRecord):
    """Sensors b/0, a/1 and a/2. The second becomes b/1. Both gateways fail, which makes the
    fifth frame late, and then both are killed, which loses the sixth."""

    def __init__(self) -> None:
        super().__init__("pmus", renames={1: Rename(2 * S, True)}, renamed_after={1: 2 * S + 5},
                         failures=[Failure(n, 5 * S - 5, 6 * S) for n in range(2)],
                         spans_reported=[Span(n, 6 * S - 5, 7 * S) for n in range(2)],
                         kills=[(n, 6 * S) for n in range(2)],
                         stored=whole(0, 1, 2, 3), rejected=whole(4), shown_late=whole(4), period=S)
        self.frames = [Frame(3, n * S, n * S) for n in range(1, 7)]
        self.frames[5].cut_short = 0b11
        self.picture = FrameRead("picture", 2 * S, ended=2 * S + 1, rows=whole(1))
        self.span = FrameRead("range", 3 * S, S, began=9 * S, ended=9 * S, rows=whole(1, 2))
        self.one = dataclasses.replace(self.span, glob="a/2", rows=rows((1, 2), (2, 2)))
        self.before = FrameRead("picture", S, glob="b/*", began=S, ended=S, rows=rows((0, 0)))
        self.after = FrameRead("picture", 3 * S, glob="b/*", began=3 * S, ended=3 * S,
                               rows=rows((2, 0), (2, 1)), named_b=np.array([0, 1]))
        self.summary = dataclasses.replace(self.one, kind="summary", end=4 * S, rows=np.array(
            [(2, S, 3 * S, 2, 1, 1.5, 2), (2, 3 * S, 4 * S, 1, 3, 3, 3)], WINDOW))
        self.view = FrameRead("range", 5 * S, 3 * S, "b/0", ended=9 * S, revision=7 * S,
                              rows=rows((3, 0)), late=rows((4, 0)))
        self.late_picture = FrameRead("picture", 5 * S, glob="b/0", ended=9 * S, revision=8 * S,
                                      late=rows((4, 0)))
        self.events = FrameRead("events", 4 * S, 0, ended=9 * S,
                                rows=np.array([(0, S, True)], EVENT))
        self.gaps = FrameRead("gaps", 6 * S, S, "a/2", ended=9 * S,
                              rows=np.array([(2, 4 * S, 6 * S)], GAP))
        self.published = FrameRead("published", 2 * S, S, "a/2", rows=np.array([(2, 1, 0)], ROW))
        self.reads = [self.picture, self.span, self.one, self.before, self.after, self.summary,
                      self.view, self.late_picture, self.events, self.gaps, self.published]


def change(target: object, **fields: object) -> None:
    vars(target).update(fields)


def put(table: Array, column: str, row: int, value: float) -> None:
    table[column][row] = value


PLANTED: list[tuple[str, Callable[[Example], object]]] = [
    ("are lost", lambda r: change(r, stored=r.stored[:-1])),
    ("are lost", lambda r: change(r, rejected=r.rejected[1:])),
    ("are lost", lambda r: r.spans_reported.clear()),
    ("are lost", lambda r: change(r, spans_reported=[Span(n, 6 * S + 1, 7 * S) for n in (0, 1)])),
    ("are lost", lambda r: r.spans_reported.pop()),
    ("no kill explains", lambda r: r.spans_reported.append(Span(0, S, 7 * S))),
    ("no kill explains", lambda r: r.kills.pop()),
    ("no kill explains", lambda r: change(r, failures=[Failure(0, 0, 1, wrong_clock=True)],
                                          spans_reported=[Span(0, S, 7 * S)] * 2)),
    ("before its wait", lambda r: r.refusals.append(Refusal("Unstable", S, 2 * S - 1, S))),
    ("called `future`", lambda r: change(r, future=whole(4))),
    ("for another reason", lambda r: change(r.frames[4], sent=3 * S)),
    ("came on time", lambda r: change(r, failures=[], splits=[(0, 9 * S)])),
    ("are lost", lambda r: change(r.frames[5], cut_short=0b01)),
    ("kept twice", lambda r: change(r, stored=whole(0, 1, 2, 3, 3))),
    ("kept twice", lambda r: change(r, rejected=whole(3, 4))),
    ("nobody sent", lambda r: put(r.stored, "frame", 0, MANGLED)),
    ("nobody sent", lambda r: change(r, stored=whole(0, 1, 2, 3, 6))),
    ("nobody sent", lambda r: change(r.frames[0], width=2)),
    ("were moved", lambda r: put(r.stored, "stamp", -1, 4 * S + 1)),
    ("after a later one", lambda r: change(r, stored=whole(0, 1, 3, 2))),
    ("out of order", lambda r: put(r.stored, "stamp", -1, 4 * S - 1)),
    ("stable already", lambda r: change(r.frames[1], sent=2 * S + 2)),
    ("from the future", lambda r: change(r.frames[3], sent=3 * S)),
    ("came on time", lambda r: r.failures.clear()),
    ("came on time", lambda r: r.failures.pop()),
    ("came on time", lambda r: change(r, failures=[Failure(n, S, 2 * S) for n in range(2)])),
    ("came on time", lambda r: change(r.frames[4], time=None)),
    ("lacks 1", lambda r: change(r.picture, rows=r.picture.rows[1:])),
    ("lacks 3", lambda r: change(r.picture, rows=whole(0))),
    ("adds 3", lambda r: change(r.picture, end=2 * S - 1)),
    ("adds 1", lambda r: put(r.picture.rows, "frame", 0, MANGLED)),
    ("adds 3", lambda r: change(r.span, rows=whole(0, 1, 2))),
    ("9 rows for 6", lambda r: change(r.span, rows=whole(1, 2, 2))),
    ("6 rows for 6", lambda r: change(r.span, rows=whole(2, 1))),
    ("lacks 1", lambda r: change(r.one, rows=r.one.rows[1:])),
    ("adds 1", lambda r: put(r.one.rows, "sensor", 0, 1)),
    ("lacks 1", lambda r: change(r.after, rows=r.after.rows[:1])),
    ("adds 1", lambda r: change(r.before, rows=rows((0, 0), (0, 1)))),
    ("adds 1", lambda r: r.renamed_after.update({1: 3 * S})),
    ("misnames [1]", lambda r: change(r.after, named_b=np.array([0]))),
    ("misnames [1]", lambda r: change(r.picture, named_b=np.array([0, 1]))),
    ("not in `audit`", lambda r: r.renamed_after.clear()),
    ("had been read", lambda r: change(r, renames={1: Rename(3 * S, True)}, renamed_after={1: S})),
    ("has 2 of 3", lambda r: change(r, shown_late=r.shown_late[1:])),
    ("has 3 of 0", lambda r: change(r, future=whole(4))),
    ("own times", lambda r: put(r.view.late, "stamp", 0, 5 * S - 1)),
    ("lacks the late", lambda r: change(r.late_picture, rows=rows((3, 0)), late=rows())),
    ("lacks the late", lambda r: change(r.view, revision=8 * S, late=rows())),
    ("lacks 1", lambda r: change(r.view, rows=rows())),
    ("in place of", lambda r: r.subscriptions.append(Subscription(1, S, [2 * S, 4 * S]))),
    ("lacks 1", lambda r: change(r.events, rows=r.events.rows[:0])),
    ("adds 1", lambda r: change(r.events, start=S)),
    ("lacks 1", lambda r: change(r.gaps, rows=r.gaps.rows[:0])),
    ("adds 1", lambda r: change(r, period=2 * S)),
    ("lacks 1", lambda r: change(r.published, rows=rows())),
    ("adds 1", lambda r: put(r.published.rows, "frame", 0, 0)),
    ("adds 1", lambda r: change(r.published, start=2 * S, end=2 * S + 1)),
    ("counts 2.0", lambda r: change(r.summary, rows=r.summary.rows[:1])),
    ("adds 1", lambda r: put(r.summary.rows, "mean", 0, 1.5000001)),
    ("adds 1", lambda r: put(r.summary.rows, "min", 0, 0)),
    ("adds 1", lambda r: put(r.summary.rows, "max", 0, 3)),
    ("adds 1", lambda r: put(r.summary.rows, "to", 0, 2 * S)),
]


def test_the_checker_passes_a_sound_record() -> None:
    assert list(check_frames(Example(), timed=True)) == []


@pytest.mark.parametrize("words, plant", PLANTED)
def test_the_checker_notices(words: str, plant: Callable[[Example], object]) -> None:
    plant(record := Example())
    breaches = list(check_frames(record, timed=True))
    assert any(words in breach.what for breach in breaches), breaches


def test_a_row_with_the_values_of_two_records_is_mangled() -> None:
    sound, other = check_value(np.array([1, 2]), 7)
    values = np.array([(1, 7, sound), (1, 7, other)], CHANNELS)
    assert rows_of(values, np.zeros(2))["frame"].tolist() == [7, MANGLED]


def test_what_a_kill_may_lose_is_counted_from_the_kill_however_late_that_is_seen() -> None:
    switch, stopping, within_s = Switch(), Flag(), 0.2
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        sending = pool.submit(Concentrator([server], 50, switch, within_s).run, stopping)
        with socket.create_connection(server.getsockname()) as gateway:
            gateway.sendall(framed(4, struct.pack(">H", TURN_ON)))
            gateway.recv(1)
            time.sleep(2 * within_s)
            switch.kills.put((0b01, killed := time.time_ns()))
            time.sleep(3 * within_s)
        stopping.set()
    given = [frame for frame in sending.result() if frame.sent_to]
    assert [bool(frame.cut_short) for frame in given] == [
        frame.sent > killed - round(within_s * S) for frame in given]
