"""A Python call that fails or is interrupted can be made again, and nothing is skipped."""

import contextlib
import itertools
import signal
import sys
import threading
import time
from collections.abc import Iterator

import numpy as np
import pytest
from harness import Cluster
from nodes import paused
from python_package import freezeframe as ff


class Interrupted(Exception):
    pass


@contextlib.contextmanager
def interrupted_after(seconds: float) -> Iterator[None]:
    """As by Ctrl-C. It waits for the signal if the block ends first."""

    def interrupt(*_: object) -> None:
        raise Interrupted

    before = signal.signal(signal.SIGALRM, interrupt)
    with pytest.raises(Interrupted):
        signal.setitimer(signal.ITIMER_REAL, seconds)
        yield
        time.sleep(60)
    signal.signal(signal.SIGALRM, before)


def test_close_fails_again_while_records_have_no_verdict(trio: Cluster) -> None:
    store = ff.connect(trio.file)
    writer = store.writer()
    assert writer.append("a", {"v": 0}).status == "saved"
    with paused(trio):
        receipt = writer.append("a", {"v": 1})
        for _ in range(2):
            with pytest.raises(ff.Unavailable):
                writer.close()
    writer.close()
    assert list(store.at(receipt.stamp, wait="60s")["v"]) == [1]


def test_an_interrupted_flush_keeps_its_rejections(trio: Cluster) -> None:
    writer = ff.connect(trio.file).writer()
    assert writer.append("a", {"v": 0}).status == "saved"
    outage = contextlib.ExitStack()
    outage.enter_context(paused(trio))
    writer.append("a", {"v": 1}, time=time.time_ns() - 20 * 10**9)
    (waking := threading.Timer(2, outage.close)).start()
    with interrupted_after(0.5):
        writer.flush()
    waking.join()
    with pytest.raises(ff.Rejected):
        writer.close()


def test_a_close_keeps_its_rejections_wherever_it_is_interrupted(trio: Cluster) -> None:
    """Python runs a signal's handler as a function begins, or as a native one returns."""
    store = ff.connect(trio.file)
    for point in itertools.count():
        writer = store.writer()
        assert writer.append(f"s{point}", {"v": 0}).status == "saved"
        writer.append(f"s{point}", {"v": 1}, time=time.time_ns() - 20 * 10**9)
        points = itertools.count()

        def interrupt(_frame: object, event: str, _argument: object) -> None:
            if event in ("call", "c_return") and next(points) == point:
                raise Interrupted

        interrupted = False
        with pytest.raises(ff.Rejected, match="1 of the records"):
            try:
                sys.setprofile(interrupt)
                writer.close()
            except Interrupted:
                interrupted = True
                writer.close()
            finally:
                sys.setprofile(None)
        if not interrupted:
            break
    assert point > 1


def test_an_interrupted_subscription_skips_no_report(trio: Cluster) -> None:
    store = ff.connect(trio.file)
    with store.writer() as writer:
        writer.append("a", {"v": 0})
    reports = store.subscribe(5)
    times = [next(reports).time]
    for _ in range(8):
        while time.time_ns() > times[-1].astype(int) + 10**8:  # Until the next has to be awaited.
            times.append(next(reports).time)
        with interrupted_after(0.02):
            times.append(next(reports).time)
        times.append(next(reports).time)
    assert all(np.diff(times) == np.timedelta64(200, "ms"))
