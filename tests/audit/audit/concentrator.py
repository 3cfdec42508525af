"""A C37.118 concentrator with many PMUs, which sends each frame to every gateway that asks."""

import binascii
import itertools
import random
import select
import socket
import struct
import time
from dataclasses import dataclass, field

import numpy as np

from .frames import BOTH, CHANNELS, WIDTH, Frame, check_value, name_of
from .jobs import SPAWN, Flag

DATA, CONFIG = 0, 3
TURN_OFF, TURN_ON, SEND_CONFIG = 1, 2, 5
COMMAND_BYTES = 18
AT_RANDOM = -1  # In place of a set of gateways.
SPOOLED_WITHIN_S = 1.5  # On a busy machine.
SPOOLED_PROMISED_S = 0.2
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

    bit: int
    accepted: int = field(default_factory=time.time_ns)
    on: bool = False
    unsent: bytearray = field(default_factory=bytearray)


class Switch:
    """Chooses, from another process, which gateways get frames."""

    def __init__(self) -> None:
        self.sends_to = SPAWN.Value("i", BOTH, lock=False)
        self.silent = SPAWN.Event()  # It sends to neither, and all before has left.
        self.listening = SPAWN.Value("i", 0, lock=False)  # The gateways that have asked for data.
        self.jump = SPAWN.Value("q", 0, lock=False)  # It sends one extra frame, so far ahead.
        self.glitch = SPAWN.Value("q", 0, lock=False)  # All its frames are so far ahead.
        self.kills = SPAWN.SimpleQueue()  # (a gateway's bit, when), put just before each.


class Concentrator:
    """It has a port for each gateway, and so knows which of them got a frame."""

    def __init__(self, servers: list[socket.socket], rate: int, switch: Switch,
                 spooled_within_s: float = SPOOLED_WITHIN_S) -> None:
        self._spooled_within = round(spooled_within_s * 1e9)
        self._servers, self._rate, self._switch = servers, rate, switch
        self._listeners: dict[socket.socket, Listener] = {}
        self._frames: list[Frame] = []
        self._kills: list[tuple[int, int]] = []

    def run(self, stopping: Flag) -> list[Frame]:
        period = 10**9 // self._rate
        due = time.time_ns() // period * period
        while not stopping.is_set():
            self._serve(max(due - time.time_ns(), 0) / 1e9)
            if ahead := self._switch.jump.value:
                self._switch.jump.value = 0
                self._send(time.time_ns() // period * period + ahead)
            if time.time_ns() >= due:
                self._send(due + self._switch.glitch.value)
                due += period
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            self._serve(0.01)
        return self._frames

    def _send(self, instant: int) -> None:
        chosen = self._switch.sends_to.value
        if not chosen and not any(listener.unsent for listener in self._listeners.values()):
            self._switch.silent.set()
        chosen = random.choice([0b01, 0b10, BOTH]) if chosen == AT_RANDOM else chosen
        data = data_frame(len(self._frames), instant)
        self._frames.append(frame := Frame(WIDTH, time.time_ns(), instant, sent_to=0))
        for listener in self._listeners.values():
            if listener.on and listener.bit & chosen:
                listener.unsent += data
                frame.sent_to |= listener.bit

    def _serve(self, wait_s: float) -> None:
        waiting = [each for each, listener in self._listeners.items() if listener.unsent]
        readable, writable, _ = select.select([*self._servers, *self._listeners], waiting, [],
                                              wait_s)
        for gateway, server in enumerate(self._servers):
            if server in readable:
                connection, _ = server.accept()
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._listeners[connection] = Listener(1 << gateway)
        for connection, listener in list(self._listeners.items()):
            try:
                if connection in writable:
                    del listener.unsent[:connection.send(listener.unsent)]
                if connection in readable:
                    self._obey(listener, connection.recv(COMMAND_BYTES))
            except ConnectionError:
                del self._listeners[connection]
                connection.close()
                self._cut_short(listener)
        self._switch.listening.value = sum({each.bit for each in self._listeners.values()
                                            if each.on})

    def _cut_short(self, listener: Listener) -> None:
        """On starved cores a connection may end long after its gateway was killed."""
        while not self._switch.kills.empty():
            self._kills.append(self._switch.kills.get())
        ended = min((at for bit, at in self._kills if bit == listener.bit
                     and at > listener.accepted), default=time.time_ns())
        spooled = ended - self._spooled_within
        for frame in itertools.takewhile(lambda each: each.sent > spooled, reversed(self._frames)):
            frame.cut_short |= listener.bit

    def _obey(self, listener: Listener, command: bytes) -> None:
        if not command:
            raise ConnectionResetError
        code, = struct.unpack(">14xH2x", command)
        if code == SEND_CONFIG:
            listener.unsent += config_frame(self._rate)
        elif code in (TURN_OFF, TURN_ON):  # It has no CFG-3, and ignores the request.
            listener.on = code == TURN_ON
