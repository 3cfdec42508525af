"""Hand-made messages, in the format of docs/formats.md, for a test's own cluster."""

import contextlib
import ctypes
import random
import socket
import ssl
import struct
import time
import tomllib
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, Self, TypeVar

from harness import PATIENCE_S, Cluster

T = TypeVar("T")

GREETING, REFUSAL, MESSAGE = 0xF1, 0xF2, 0xF3
NONE = b"\0"
START, END = 1 - 2**62, 2**62 - 1
COLLECTOR_0 = 4294966784

# The messages of each family, in the order of their numbers.
FAMILIES = [names.split() for names in (
    "Append RowUpdate Open Poll Finish Refused Hello Fetch Fetched Wedge Nack Report Install "
    "Committed Create Amend AskStatus ReplicaStatus Drop Lacking",
    "AskChunk FileChunk Seed Seeded",
    "AskTails Tails AskVerdicts FoundVerdicts AwaitCauses CauseNews AskFrontier Frontier "
    "AskWriter WriterNews AskKeys KnownKeys RelayedFrontier",
    "Read ReadReply AskShare ShareReply")]
NAMES = {(family, number): name for family, names in enumerate(FAMILIES)
         for number, name in enumerate(names)}
NUMBERS = {name: numbers for numbers, name in NAMES.items()}

u8, u16, u32, u64, i64, f64 = (struct.Struct("<" + code).pack for code in "BHIQqd")


def sized(*fields: bytes) -> bytes:
    body = b"".join(fields)
    return u32(len(body)) + body


def listed(items: Iterable[bytes]) -> bytes:
    each = list(items)
    return u32(len(each)) + b"".join(each)


def some(value: bytes) -> bytes:
    return b"\1" + value


def checksum(data: bytes, seed: int = 0) -> int:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.restype = ctypes.c_uint64
    xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    return int(xxh3(data, len(data), seed))


def message(name: str, *fields: bytes) -> bytes:
    """To group 0."""
    family, number = NUMBERS[name]
    return u8(MESSAGE) + sized(sized(u32(0), u8(family), u8(number), sized(*fields)))


def greeting(cluster: Cluster, sender: int | None, receiver: int | None, secret: int = 0) -> bytes:
    name = tomllib.loads(cluster.file.read_text())["id"].encode()
    ends = [NONE if node is None else some(u32(node)) for node in (sender, receiver)]
    return u8(GREETING) + sized(sized(u16(1), sized(name), *ends, u32(0), u64(secret)))


def constant(value: int) -> bytes:
    """A column of a table."""
    return u8(0) + u64(value % 2**64)


def table(first_sensor: int, count: int, stamp: int, value: float | None = None) -> bytes:
    """One record for each of `count` consecutive sensors. A lone one may have a value."""
    ids = u8(4) + u64(first_sensor) + struct.pack(f"<{count}I", *range(count))
    layout, values = ([], b"") if value is None else ([u8(1)], f64(value))
    return b"".join([u32(count), ids, constant(1) * 2, constant(stamp), constant(0) * 3,
                     listed([listed(layout)]), constant(0), values])


def append(stream: int, number: int, seal: int, records: bytes, stamp: int | None = None,
           rows: Sequence[bytes] = (), rest: bytes = b"", outdated: bool = False) -> bytes:
    """`stamp` is that of all the records, if any. An outdated writer lacks `takes_only_own`."""
    body = sized(records) + rest
    least, greatest = (END, START) if stamp is None else (stamp, stamp)
    head = u64(stream) + u64(number) + i64(seal) + i64(least) + i64(greatest)
    return message("Append", sized(head, u64(checksum(head, checksum(body))), sized(body)),
                   listed(rows), listed([]), i64(END), u8(0), u64(0), u8(not outdated))


class Fields:
    """Reads an encoded struct, from its first field on."""

    def __init__(self, data: bytes) -> None:
        self.data, self._at = data, 0

    def number(self, code: str) -> int:
        [value] = struct.unpack_from("<" + code, self.data, self._at)
        self._at += struct.calcsize(code)
        return int(value)

    def inner(self) -> "Fields":
        size = self.number("I")
        self._at += size
        return Fields(self.data[self._at - size:self._at])

    def each(self, item: Callable[[], T]) -> list[T]:
        return [item() for _ in range(self.number("I"))]

    def ids(self) -> list[int]:
        return self.each(lambda: self.number("I"))


def tls(cluster: Cluster, credential: str, server: bool = False) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cluster.dir / "certs" / "ca.pem")
    context.load_cert_chain(cluster.dir / "certs" / f"{credential}.pem")
    return context


def address_of(cluster: Cluster, node: int) -> tuple[str, int]:
    return cluster.address(-1 if node == COLLECTOR_0 else node)


class Line:
    """One connection. The other end may hang up at any time, which is a way to refuse."""

    def __init__(self, link: socket.socket) -> None:
        self._link, self._held = link, bytearray()
        self.closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._link.close()

    def send(self, data: bytes) -> None:
        self._link.settimeout(PATIENCE_S)
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            self._link.sendall(data)

    def wait_for(self, name: str, timeout: float = 2) -> Fields | None:
        """The next message of that name, or "greeting". It passes over any others."""
        deadline = time.monotonic() + timeout
        while not self.closed and (left := deadline - time.monotonic()) > 0:
            if len(self._held) < (size := 5 + int.from_bytes(self._held[1:5], "little")):
                self._receive(left)
                continue
            kind, fields = self._held[0], Fields(bytes(self._held[5:size])).inner()
            del self._held[:size]
            if kind == GREETING and name == "greeting":
                return fields
            if kind == MESSAGE:
                fields.number("I")
                if NAMES.get((fields.number("B"), fields.number("B"))) == name:
                    return fields.inner()
        return None

    def _receive(self, timeout: float) -> None:
        self._link.settimeout(timeout)
        try:
            more = self._link.recv(1 << 20)
        except TimeoutError:
            return
        except OSError:
            more = b""
        self._held += more
        self.closed = not more


def dial(cluster: Cluster, node: int, credential: str, sender: int | None = None,
         secret: int = 0) -> Line:
    """Its greeting has been answered, or it is `closed`."""
    link = socket.create_connection(address_of(cluster, node), PATIENCE_S)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    line = Line(tls(cluster, credential).wrap_socket(link))
    line.send(greeting(cluster, sender, node, secret))
    if not line.wait_for("greeting", 20):
        line.closed = True
    return line


def answer_as(cluster: Cluster, node: int, credential: str, link: socket.socket) -> Line:
    """Greets whoever has dialled that node's address, as that node would."""
    line = Line(tls(cluster, credential, server=True).wrap_socket(link, server_side=True))
    if theirs := line.wait_for("greeting", 20):
        theirs.number("H")
        theirs.inner()
        line.send(greeting(cluster, node, theirs.number("I") if theirs.number("B") else None))
    return line


class Stream(NamedTuple):
    id: int
    floor: int
    term: bytes


def streams_in(config: Fields) -> list[Fields]:
    config.inner()
    config.ids()
    config.ids()
    config.each(config.inner)
    config.ids()
    config.number("q")
    return config.each(config.inner)


def stream_in(config: Fields, nonce: int) -> Stream | None:
    term = sized(Fields(config.data).inner().data)
    for stream in streams_in(config):
        number, _, its_nonce, floor = map(stream.number, "QQQq")
        if its_nonce == nonce:
            return Stream(number, floor, term)
    return None


def writers_at(line: Line) -> list[int]:
    """Of each stream in the config, as the nodes name them."""
    line.send(message("Finish", u64(0)))
    committed = line.wait_for("Committed", 20)
    assert committed
    writers = []
    for stream in streams_in(committed.inner()):
        for codes in "QQQq", "Bq":
            list(map(stream.number, codes))
            stream.inner()
        stream.ids()
        list(map(stream.number, "qBBQ"))
        writers.append(stream.number("Q"))
    return writers


def open_stream(lines: Sequence[Line], claims: Sequence[int] = (), grace_s: int = 1,
                owner: bytes = b"a test") -> Stream:
    nonce = random.getrandbits(63) | 1
    ask = message("Open", u64(nonce), u64(nonce), u64(0), i64(grace_s * 10**9), sized(owner),
                  listed(map(u32, claims)))
    deadline = time.monotonic() + PATIENCE_S
    while True:
        assert time.monotonic() < deadline and not lines[0].closed, "no stream was opened"
        for line in lines:
            line.send(ask)
        while committed := lines[0].wait_for("Committed", 0.1):
            if stream := stream_in(committed.inner(), nonce):
                return stream
