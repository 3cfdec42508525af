"""A C37.118 concentrator with many PMUs, which sends each frame to every gateway that asks."""

import binascii
import select
import socket
import struct
import time
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event

import numpy as np

from .frames import CHANNELS, WIDTH, Frame, check_value, name_of

DATA, CONFIG = 0, 3
TURN_ON, SEND_CONFIG = 2, 5
COMMAND_BYTES = 18
ALL_FLOATS = 0b1110
PMU = np.dtype([("stat", ">u2"), ("frequency", ">f4"), ("rocof", ">f4"),
                *((name, ">f4") for name in CHANNELS.names or ())])


def framed(kind: int, body: bytes, instant: int = 0) -> bytes:
    second, micros = divmod(instant // 1000, 10**6)
    start = struct.pack(">BBHHII", 0xAA, kind << 4 | 2, len(body) + 16, 1, second, micros) + body
    return start + struct.pack(">H", binascii.crc_hqx(start, 0xFFFF))


def config_frame(rate: int) -> bytes:
    names = b"".join(name.ljust(16).encode() for name in CHANNELS.names or ())
    pmus = (name_of(sensor).ljust(16).encode()
            + struct.pack(">5H", sensor + 1, ALL_FLOATS, 0, 3, 0) + names + bytes(3 * 4 + 4)
            for sensor in range(WIDTH))
    return framed(CONFIG, struct.pack(">IH", 10**6, WIDTH) + b"".join(pmus)
                  + struct.pack(">h", rate))


def data_frame(number: int, instant: int) -> bytes:
    pmus, sensors = np.zeros(WIDTH, PMU), np.arange(WIDTH)
    pmus["frequency"], pmus["k"], pmus["n"] = 60, sensors, number
    pmus["x"] = check_value(sensors, number)
    return framed(DATA, pmus.tobytes(), instant)


@dataclass
class Listener:
    """What a paused gateway has not read is kept for it, and never holds up the other."""

    on: bool = False
    unsent: bytearray = field(default_factory=bytearray)


class Concentrator:
    def __init__(self, server: socket.socket, rate: int) -> None:
        self._server, self._rate = server, rate
        self._listeners: dict[socket.socket, Listener] = {}

    def run(self, stopping: Event) -> list[Frame]:
        frames: list[Frame] = []
        period = 10**9 // self._rate
        due = time.time_ns() // period * period
        while not stopping.is_set():
            self._serve(max(due - time.time_ns(), 0) / 1e9)
            if time.time_ns() >= due:
                data = data_frame(len(frames), due)
                listening = [listener for listener in self._listeners.values() if listener.on]
                for listener in listening:
                    listener.unsent += data
                frames.append(Frame(WIDTH, time.time_ns(), due, owed=bool(listening)))
                due += period
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            self._serve(0.01)
        return frames

    def _serve(self, wait_s: float) -> None:
        waiting = [each for each, listener in self._listeners.items() if listener.unsent]
        readable, writable, _ = select.select([self._server, *self._listeners], waiting, [], wait_s)
        if self._server in readable:
            connection, _ = self._server.accept()
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._listeners[connection] = Listener()
        for connection, listener in list(self._listeners.items()):
            try:
                if connection in writable:
                    del listener.unsent[:connection.send(listener.unsent)]
                if connection in readable:
                    self._obey(listener, connection.recv(COMMAND_BYTES))
            except ConnectionError:
                del self._listeners[connection]
                connection.close()

    def _obey(self, listener: Listener, command: bytes) -> None:
        if not command:
            raise ConnectionResetError
        code, = struct.unpack(">14xH2x", command)
        if code == SEND_CONFIG:
            listener.unsent += config_frame(self._rate)
        else:
            listener.on = code == TURN_ON
