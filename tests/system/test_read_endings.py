"""A read ends, with a whole answer or with an error, whatever its size and whoever is slow."""

import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import PATIENCE_S, Cluster, eventually
from known_bugs import known_bug
from nodes import paused
from served import PORT, Site
from usage import (import_text, load, now, picture, record, records_stored, rows, save, shifted,
                   within, write)


@known_bug("an HTTP/1.0 answer that is cut short ends with an ordinary close, and looks whole")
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


@known_bug("reads that go to a replica whose disk has stalled wait for it, past any --wait")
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


@known_bug("if one group's part of a picture passes 32 MiB, `at` and `range` never end")
@pytest.mark.parametrize("read", ["at", "range"])
def test_a_read_of_a_very_large_picture_ends(trio: Cluster, read: str) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    load(trio, 600, 0.5, seconds=6, more='blob = 64000\ntiming = "offset"\n').wait()
    last = rows(trio, "range", "@1", "now", "--channels", "v*")[-1]["stamp"]
    assert len(picture(trio, last, "--channels", "v*")) >= 550

    args = [last, "--format", "raw"] if read == "at" else [shifted(last, -1), last, "--json"]
    reader = trio.spawn(read, *args, "--wait", "10s", stdout=subprocess.DEVNULL)
    assert "it is silent" not in reader.communicate(timeout=29)[1]


@known_bug("valid records whose picture passes 32 MiB in one group make it unreadable")
def test_a_picture_of_saved_records_can_be_read_however_large(trio: Cluster) -> None:
    blob = "0x" + os.urandom(128 << 10).hex()
    answers = write(trio, *(record(f"recorder-{n}", blob, types={"v": "blob"}) for n in range(260)))
    assert "saved" in [each["status"] for each in answers]
    instant = now()
    trio("verify", instant, "--wait", "60s")
    trio("at", instant, "--format", "raw", "--wait", "10s", text=False, timeout=40)


@known_bug("a read with `wait=10ms` is held for a second when a group does not answer")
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
