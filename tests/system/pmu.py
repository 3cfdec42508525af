"""A C37.118 device for the tests. It shares no code with the program's own encoder."""

import binascii
import contextlib
import select
import socket
import struct
import threading
import time
from dataclasses import dataclass

RATE = 50
STREAM = 241
CHANGING = 0x0400
SYNC_LOST = 0x2000
TCP_CLOSE = 7  # The state of a connection that was reset.


def frame(kind: int, body: bytes, number: int = 0, quality: int = 0, version: int = 2,
          stream: int = STREAM, micros: int = 0) -> bytes:
    """`number` counts reports since 1970, and `micros` moves the time off that report's."""
    second, part = divmod(number * 1_000_000 // RATE + micros, 1_000_000)
    start = struct.pack(">BBHHII", 0xAA, kind << 4 | version, len(body) + 16, stream, second,
                        quality << 24 | part) + body
    return start + struct.pack(">H", binascii.crc_hqx(start, 0xFFFF))


@dataclass(frozen=True)
class Layout:
    """One integer phasor, whose magnitude is the low bits of the report's number."""

    station: str = "North"
    analogs: int = 0
    volts_per_bit: int = 1

    def config(self) -> bytes:
        names = [self.station, "VA"] + [f"A{i}" for i in range(self.analogs)]
        padded = [name.ljust(16).encode() for name in names]
        return frame(3, b"".join([
            struct.pack(">IH", 1_000_000, 1), padded[0],
            struct.pack(">5H", 7, 0b0101, 1, self.analogs, 0), *padded[1:],
            struct.pack(">I", self.volts_per_bit * 100_000), bytes(4 * self.analogs),
            struct.pack(">HHh", 1, 0, RATE)]))

    def config3(self) -> bytes:
        """It adds that the phasor is of phase A, and that each analog is to be doubled."""
        names = [self.station, "VA"] + [f"A{i}" for i in range(self.analogs)]
        counted = [bytes([len(name)]) + name.encode() for name in names]
        return frame(5, b"".join([
            struct.pack(">HIH", 0, 1_000_000, 1), counted[0],
            struct.pack(">H16x4H", 7, 0b0101, 1, self.analogs, 0), *counted[1:],
            struct.pack(">HBBff", 0, 0b100, 0, self.volts_per_bit, 0),
            struct.pack(">ff", 2, 0) * self.analogs, bytes(21), struct.pack(">HHh", 1, 0, RATE)]))

    def data(self, number: int, stat: int = 0, quality: int = 0) -> bytes:
        body = struct.pack(">HHhhh", stat, number % 0x10000, -15000, 25, 0)
        return frame(0, body + struct.pack(">f", 1.5) * self.analogs, number, quality)


class Device(threading.Thread):
    """Serves TCP and UDP on one port. Tests change its attributes while it runs."""

    def __init__(self, host: str, port: int, station: str = "North", delay: float = 0.02) -> None:
        super().__init__(daemon=True)
        self.address = f"{host}:{port}"
        self.delay = delay
        self.clock_error = 0
        self.state = (Layout(station), 0)  # With its STAT word.
        self.quality = 0  # Of its clock.
        self.only_own_id = False
        self.shy = False  # It gives its configuration only once a second, while it sends data.
        self.config3_too = False
        self.skip = 0  # Reports that it is to leave out.
        self.data_to: tuple[str, int] | None = None  # By UDP, whoever asked for it.
        self.unasked = False
        self.damage_next = False
        self.hang_up = False
        self.damaged: list[int] = []
        self.sent: list[int] = []
        self.was_reset = False  # The last client to hang up had not read all that it was sent.
        self._listener = socket.create_server((host, port))
        self._udp = socket.socket(type=socket.SOCK_DGRAM)
        self._udp.bind((host, port))
        self._udp.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF,
                             socket.inet_aton("127.0.0.1"))
        self._connections: list[socket.socket] = []
        self._subscribers: set[socket.socket | tuple[str, int]] = set()
        self.between_reports = threading.Lock()
        self._stopping = threading.Event()
        self.start()

    def close(self) -> None:
        self._stopping.set()
        self.join()
        for each in [self._listener, self._udp, *self._connections]:
            each.close()

    def run(self) -> None:
        number = int(time.time() * RATE)
        while not self._stopping.is_set():
            while self.hang_up and self._connections:
                self._drop(self._connections[0])
            self.hang_up = False
            wait = max(number / RATE + self.delay - time.time(), 0)
            for ready in select.select([self._listener, self._udp, *self._connections], [], [],
                                       wait)[0]:
                self._read(ready)
            if time.time() >= number / RATE + self.delay:
                with self.between_reports:
                    self._report(number + self.clock_error * RATE)
                number += 1

    def _drop(self, connection: socket.socket) -> None:
        state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]
        self.was_reset = state == TCP_CLOSE
        self._connections.remove(connection)
        self._subscribers.discard(connection)
        connection.close()

    def _read(self, ready: socket.socket) -> None:
        if ready is self._listener:
            self._connections.append(ready.accept()[0])
            self._connections[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return
        command, sender = b"", None
        with contextlib.suppress(ConnectionError):
            command, sender = ready.recvfrom(18)
        client = sender if ready is self._udp and sender else ready
        if not command:
            return self._drop(ready)
        stream, code = struct.unpack(">4xH8xH2x", command)
        if self.only_own_id and stream != STREAM:
            return
        if code == 5 and not self.shy:
            self._send(client, self._config())
        elif code == 6:
            self._asked_for_config3(client)
        elif code == 2:
            self._subscribers.add(self.data_to or client)
        elif code == 1:
            self._subscribers.discard(client)

    def _config(self) -> bytes:
        return self.state[0].config()

    def _asked_for_config3(self, client: socket.socket | tuple[str, int]) -> None:
        """Like most devices, it ignores that."""

    def _send(self, client: socket.socket | tuple[str, int], data: bytes) -> None:
        with contextlib.suppress(ConnectionError):
            if isinstance(client, tuple):
                self._udp.sendto(data, client)
            else:
                client.sendall(data)

    def _report(self, number: int) -> None:
        layout, stat = self.state
        if self.unasked and self.data_to:
            self._subscribers.add(self.data_to)
        if (self.unasked or self.shy) and number % RATE == 0:
            for client in self._subscribers:
                self._send(client, layout.config())
                if self.config3_too:
                    self._send(client, layout.config3())
        if self.skip or not self._subscribers:
            self.skip = max(self.skip - 1, 0)
            return
        data = layout.data(number, stat, self.quality)
        if self.damage_next:
            self.damage_next = False
            data = data[:2] + b"\xF0" + data[3:]
            self.damaged.append(number)
        else:
            self.sent.append(number)
        for client in self._subscribers:
            self._send(client, data)
            if isinstance(client, tuple) and number % 5 == 0:
                self._send(client, data)  # UDP may repeat a datagram.
