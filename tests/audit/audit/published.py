"""Hears `publish` as a state estimator does."""

import contextlib
import socket
import struct
import subprocess
import time
from collections.abc import Iterator

import numpy as np

from .concentrator import PMU, TURN_ON, framed
from .frames import PMUS, Array, rows_of
from .jobs import Flag
from .record import UNAVAILABLE
from .site import HUB, Client, private_host

PUBLISHED = "b/*"
PORT = 4800
COMMAND = 4
HEAD_BYTES, CHECK_BYTES = 14, 2
NO_RECORD = 0x8000


def hear(client: Client, rate: int, after: int, seconds: float,
         stopping: Flag) -> Iterator[tuple[int, Array]]:
    """The frames of one run, which is then killed. Their rows have no stamps."""
    deadline, host = time.monotonic() + seconds, private_host()
    with client.spawn(HUB, "publish", "--c37118", f"{host}:{PORT}", "--rate", rate,
                      "--from", f"@{after}", "--dataset", PMUS, "--sensors", PUBLISHED,
                      stdout=subprocess.PIPE) as process, contextlib.ExitStack() as stack:
        stack.callback(process.kill)
        assert process.stdout
        if not process.stdout.readline():
            assert process.wait() == UNAVAILABLE, f"`publish` exited {process.returncode}"
            return
        connection = stack.enter_context(socket.create_connection((host, PORT)))
        connection.sendall(framed(COMMAND, struct.pack(">H", TURN_ON)))
        connection.settimeout(0.1)
        heard, began = b"", False
        while time.monotonic() < deadline and not stopping.is_set():
            with contextlib.suppress(TimeoutError):
                if not (more := _received(connection)):
                    assert not began, "`publish` hung up"
                    return
                heard, began = heard + more, True
            while len(heard) >= 4 and len(heard) >= (size := int.from_bytes(heard[2:4], "big")):
                yield _decoded(heard[:size])
                heard = heard[size:]


def _received(connection: socket.socket) -> bytes:
    """A hang-up comes as a reset if the command had not been read."""
    try:
        return connection.recv(1 << 16)
    except ConnectionResetError:
        return b""


def _decoded(frame: bytes) -> tuple[int, Array]:
    second, micros = struct.unpack_from(">II", frame, 6)
    pmus = np.frombuffer(frame[HEAD_BYTES:-CHECK_BYTES], PMU)
    pmus = pmus[pmus["stat"] != NO_RECORD]
    return second * 10**9 + (micros & 0xFFFFFF) * 1000, rows_of(pmus, np.zeros(len(pmus)))
