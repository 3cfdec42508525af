"""C37.118 devices whose every frame is of a test's own making."""

import contextlib
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, Self

from harness import eventually, private_host
from pmu import RATE, Device, frame

PERIOD_NS = 10**9 // RATE


class Pmu(NamedTuple):
    """One PMU of a configuration. Its only channel is the integer phasor VA."""

    station: str = "North"
    id: int = 1
    volts_per_bit: int = 1
    changes: int = 0


def config(*pmus: Pmu, **header: int) -> bytes:
    blocks = [struct.pack(">16s5H16sIHH", pmu.station.encode().ljust(16), pmu.id, 1, 1, 0, 0,
                          b"VA".ljust(16), pmu.volts_per_bit * 100_000, 1, pmu.changes)
              for pmu in pmus]
    return frame(3, b"".join([struct.pack(">IH", 1_000_000, len(pmus)), *blocks,
                              struct.pack(">h", RATE)]), **header)


def data(number: int, *pmus: tuple[int, int], **header: int) -> bytes:
    """Each PMU gives its STAT word, and the bits of its magnitude."""
    body = b"".join(struct.pack(">HHhhh", stat, bits % 0x10000, 0, 0, 0) for stat, bits in pmus)
    return frame(0, body, number, **header)


def report_now() -> int:
    return int(time.time() * RATE)


def magnitude(record: Any) -> int:
    return int(record["values"]["VA.mag"])


class Scripted(Device):
    """Sends `report(number, link)` to each of its links, unless that is empty.

    Links are numbered in the order in which they asked for data.
    """

    def __init__(self, report: Callable[[int, int], bytes],
                 describe: Callable[[], bytes] = lambda: config(Pmu())) -> None:
        self.report, self.describe = report, describe
        self.sent_on: list[list[int]] = []  # The numbers of the reports, by link.
        self._links: dict[object, int] = {}
        super().__init__(private_host(), 4712)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def wait_for_links(self, count: int) -> None:
        eventually(lambda: len(self._subscribers) == count)

    def _config(self) -> bytes:
        return self.describe()

    def _report(self, number: int) -> None:
        for client in self._subscribers:
            if client not in self._links:
                self._links[client] = len(self.sent_on)
                self.sent_on.append([])
            if payload := self.report(number, self._links[client]):
                self._send(client, payload)
                self.sent_on[self._links[client]].append(number)


class Counting(Scripted):
    """Each frame's magnitude is its place in `sent`, which has only frames that a link got."""

    def __init__(self) -> None:
        self.ahead = 0  # The error of its clock, in reports.
        self.silent = False
        self.wild: list[int] = []  # The places of the frames with a wrong time.
        self._extra: list[int] = []
        super().__init__(lambda number, _: data(number, (0, len(self.sent))))

    def send_one_ahead(self, seconds: float) -> int:
        """An extra frame. Gives its place."""
        count = len(self.wild)
        self._extra.append(int(seconds * RATE))
        eventually(lambda: len(self.wild) > count)
        return self.wild[count]

    def send_again(self, reports: int) -> None:
        """Extra frames, which have the times of the last so many."""
        count = len(self.wild)
        self._extra.extend([-reports] * reports)
        eventually(lambda: len(self.wild) == count + reports)

    def time_of(self, place: int) -> str:
        return f"@{self.sent[place] * PERIOD_NS}"

    def hush(self) -> None:
        """Falls silent, and lets its last frames arrive."""
        self.silent = True
        time.sleep(0.5)

    def _report(self, number: int) -> None:
        if self.silent or not self._subscribers:
            return
        for error in [self._extra.pop(), self.ahead] if self._extra else [self.ahead]:
            super()._report(number + error)
            self.sent.append(number + error)
            if error:
                self.wild.append(len(self.sent) - 1)


@contextlib.contextmanager
def each_report(job: Callable[[int], None]) -> Iterator[None]:
    """Calls `job` with the number of each report, once that is 20 ms old."""
    stopping = threading.Event()

    def run() -> None:
        number = report_now()
        while not stopping.wait(max(number / RATE + 0.02 - time.time(), 0)):
            job(number)
            number += 1

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


@contextlib.contextmanager
def sending_unasked(frames: Callable[[int], list[bytes]]) -> Iterator[str]:
    """Sends each report's datagrams. Gives the entry of a gateway's `devices` that hears them."""
    target = private_host(), 4713
    with socket.socket(type=socket.SOCK_DGRAM) as udp:

        def send(number: int) -> None:
            for each in frames(number):
                udp.sendto(each, target)

        with each_report(send):
            yield f'{{ listen = "{target[0]}:{target[1]}" }}'
