"""A read ends, with a whole answer or with an error, whatever its size and whoever is slow."""

import contextlib
import fcntl
import math
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import PATIENCE_S, Cluster, eventually
from nodes import paused
from python_package import freezeframe as ff
from served import PORT, Site
from usage import (import_text, load, now, picture, record, records_stored, rows, save, shifted,
                   within, write)


@pytest.mark.parametrize("cut", ["client-rests", "serve-is-stopped"])
def test_an_http_1_0_answer_is_whole_or_reset(trio: Cluster, cut: str) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    load(trio, 100, 1000, seconds=4).wait()
    end = now()
    total, site = records_stored(trio, end), Site(trio)

    with socket.create_connection((trio.host, PORT), PATIENCE_S) as client:
        client.sendall(f"GET /v1/range?t0=@1&t1={end} HTTP/1.0\r\n\r\n".encode())
        head, _, body = client.recv(4096).partition(b"\r\n\r\n")
        assert b" 200 " in head
        if cut == "client-rests":
            time.sleep(65)
        else:
            time.sleep(1)
            site.process.terminate()
            time.sleep(1)
        lines = body.count(b"\n")
        with contextlib.suppress(ConnectionResetError):
            while more := client.recv(1 << 20):
                lines += more.count(b"\n")
            assert lines == total


@contextlib.contextmanager
def stalled(files: list[Path]) -> Iterator[None]:
    """A lease makes the kernel hold up each `open` of a file, for 45 s at most."""
    def lease(handle: int) -> bool:
        with contextlib.suppress(BlockingIOError):  # Someone has it open.
            return fcntl.fcntl(handle, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
        return False

    with contextlib.ExitStack() as stack:
        for file in files:
            handle = stack.enter_context(open(file)).fileno()
            fcntl.fcntl(handle, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
            eventually(lambda: lease(handle))
        yield


def test_one_stalled_disk_hangs_no_read(trio: Cluster) -> None:
    text = "time,hz\n" + "".join(f"2020-01-01T00:00:{second:02}Z,60\n" for second in range(60))
    import_text(trio, "pmu.csv", text, "--dataset", "event")
    time.sleep(4)  # Until it is in blocks, and has been scrubbed.
    files = eventually(lambda: list(trio.data_dir(2).glob("group-*/history/*")))
    read = "at", "2020-01-01T00:00:30Z", "--dataset", "event", "--wait", "1s"

    with stalled(files):
        readers = []
        for _ in range(30):  # In turn: on a busy machine a second replica is asked anyway.
            readers.append(trio.spawn(*read))
            time.sleep(0.2)
        assert within(20, lambda: all(reader.poll() is not None for reader in readers))
        assert [reader.returncode for reader in readers] == [0] * 30

        # These have no other replica to ask.
        alone = [trio.spawn(*read, "--replica", 2), trio.spawn("verify", *read[1:])]
        for reader in alone:
            assert "its disk has stalled" in reader.communicate(timeout=30)[1]
            assert reader.returncode == 5


@pytest.mark.parametrize("read", ["at", "range"])
def test_a_read_of_a_very_large_picture_ends(trio: Cluster, read: str) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    load(trio, 600, 0.5, seconds=6, more='blob = 64000\ntiming = "offset"\n').wait()
    last = rows(trio, "range", "@1", "now", "--channels", "v*")[-1]["stamp"]
    assert len(picture(trio, last, "--channels", "v*")) >= 550

    args = [last, "--format", "raw"] if read == "at" else [shifted(last, -1), last, "--json"]
    reader = trio.spawn(read, *args, "--wait", "10s", stdout=subprocess.DEVNULL)
    assert (reader.communicate(timeout=PATIENCE_S)[1].count("silent"), reader.returncode) == (0, 0)


def test_a_picture_of_saved_records_can_be_read_however_large(trio: Cluster) -> None:
    blob = "0x" + os.urandom(128 << 10).hex()
    answers = write(trio, *(record(f"recorder-{n}", blob, types={"v": "blob"}) for n in range(260)))
    assert [each["status"] for each in answers] == ["saved"] * 260
    instant = now()
    trio("verify", instant, "--wait", "60s")
    found = picture(trio, instant)
    assert [(each["sensor"], each["values"]["v"] == blob) for each in found] == [
        (f"recorder-{n}", True) for n in range(260)]
    assert len(picture(trio, instant, "--with-late", "--sensors", "*[0-8]")) == 234


@pytest.mark.parametrize("silent", [3, 6], ids=["one-group", "both-groups"])
def test_a_read_does_not_wait_long_for_a_directory_that_is_silent_too(cluster: Cluster,
                                                                      silent: int) -> None:
    save(cluster, "relay")
    store = ff.connect(cluster.file)
    store.at("now", wait="60s")

    def seconds_taken() -> float:
        began = time.monotonic()
        try:
            store.at("now", wait="10ms")
        except ff.Unavailable:
            return time.monotonic() - began
        except ff.Unstable as refusal:
            # A sound group that is 10 ms behind rightly says so first. That try shows nothing.
            if silent == 3 and "group 1 " in str(refusal):
                return math.inf
            raise
        pytest.fail("it was answered")

    with paused(cluster, *range(silent)):
        # Waiting for the directory makes it at least 0.31 s. One is enough on a busy machine.
        assert within(30, lambda: seconds_taken() < 0.3)


def test_a_read_does_not_outstay_its_bound(cluster: Cluster) -> None:
    save(cluster, "relay")
    site = Site(cluster)
    site.get("at", t="now", wait="60s")

    def seconds_taken() -> float:
        began = time.monotonic()
        site.request(f"/v1/at?t={now()}&wait=10ms")
        return time.monotonic() - began

    for last in 3, 4, 5:
        with paused(cluster, *range(3, last + 1)):
            assert within(10, lambda: seconds_taken() <= 0.5)  # One is enough on a busy machine.
        time.sleep(1)
