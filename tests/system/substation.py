"""Frames of IEC 61850, built apart from the program's own code, and ways to deliver them."""

import ctypes
import functools
import math
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from usage import SECOND

SV, GOOSE = 0x88BA, 0x88B8
VLAN = bytes.fromhex("810083ef")
HSR = bytes.fromhex("892f00000001")
PRP = bytes.fromhex("0001a07888fb")
GOOD = bytes.fromhex("8403030000")
Packets = Iterable[tuple[int, bytes]]


def field(tag: int, value: bytes, padded: bool = False) -> bytes:
    if len(value) < 0x80 and not padded:
        return bytes([tag, len(value)]) + value
    return struct.pack(">BBH", tag, 0x82, len(value)) + value


def ethernet(kind: int, pdu: bytes, sender: int = 1, tags: bytes = b"", trailer: bytes = b"",
             simulated: bool = False, to: int = 0) -> bytes:
    return (bytes([1, 12, 0xCD, 4, 0, to, 2, 0, 0, 0, 7, sender]) + tags
            + struct.pack(">5H", kind, 0x4000, len(pdu) + 8, simulated << 15, 0) + pdu + trailer)


def counts_at(count: int, channels: int = 8) -> list[int]:
    """Too wide for a float32."""
    return [round(56_000_001 * math.sin(count / 13 + place)) for place in range(channels)]


def sample(count: int, name: str = "MU", revision: int = 1, synch: int = 2, quality: int = 0,
           values: Sequence[int] = (), padded: bool = False) -> bytes:
    """`quality` is that of the second channel."""
    return _sample(count, name, revision, synch, quality, tuple(values), padded)


@functools.lru_cache(1 << 15)
def _sample(count: int, name: str, revision: int, synch: int, quality: int,
            values: tuple[int, ...], padded: bool) -> bytes:
    data = b"".join(struct.pack(">iI", value, quality * (place == 1))
                    for place, value in enumerate(values or counts_at(count)))
    parts = {0x80: name.encode(), 0x82: struct.pack(">H", count), 0x83: struct.pack(">I", revision),
             0x85: bytes([synch]), 0x87: data}
    return field(0x30, b"".join(field(tag, value, padded) for tag, value in parts.items()))


@functools.lru_cache(1 << 15)
def sampled(*samples: bytes, **link: Any) -> bytes:
    body = field(0x80, bytes([len(samples)])) + field(0xA2, b"".join(samples))
    return ethernet(SV, field(0x60, body), **link)


def breaker(tripped: bool, position: int = 2) -> list[bytes]:
    return [field(0x83, bytes([tripped])),
            field(0xA2, field(0x84, bytes([6, position << 6])) + GOOD)]


def goose(changed: int, state: int, entries: Sequence[bytes], lifetime_ms: int = 60_000,
          test: bool = False, **link: Any) -> bytes:
    stamp = struct.pack(">II", changed // SECOND, (changed % SECOND << 24) // SECOND << 8 | 10)
    parts = {0x80: b"P1CTRL/LLN0$GO$Trip", 0x81: struct.pack(">I", lifetime_ms), 0x82: b"set",
             0x84: stamp, 0x85: struct.pack(">I", state), 0x86: b"\0", 0x87: bytes([test]),
             0x88: b"\1", 0x89: b"\0", 0x8A: bytes([len(entries)]), 0xAB: b"".join(entries)}
    return ethernet(GOOSE, field(0x61, b"".join(map(field, parts, parts.values()))), **link)


def write_capture(path: Path, packets: Packets) -> Path:
    path.write_bytes(struct.pack("<IHH8xII", 0xA1B23C4D, 2, 4, 65535, 1) + b"".join(
        struct.pack("<4I", *divmod(when, SECOND), len(frame), len(frame)) + frame
        for when, frame in packets))
    return path


def scl(revision: int = 1) -> str:
    """Has the stream "MU", with a current and a voltage, and the GOOSE of `breaker`."""
    members = "".join(
        f'<FCDA ldInst="CTRL" lnClass="{kind}" lnInst="1" doName="Sv" daName="{name}" fc="MX"/>'
        for kind in ("TCTR", "TVTR") for name in ("instMag.i", "q"))
    return f"""<SCL xmlns="http://www.iec.ch/61850/2003/SCL"><IED name="P1"><AccessPoint><Server>
<LDevice inst="CTRL"><LN0 lnClass="LLN0" inst="" lnType="Any">
  <DataSet name="Samples">{members}</DataSet>
  <DataSet name="States">
    <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Tr" daName="general" fc="ST"/>
    <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Pos" fc="ST"/></DataSet>
  <SampledValueControl name="S" smvID="MU" datSet="Samples" confRev="{revision}" smpRate="4000"
    smpMod="SmpPerSec"/>
  <GSEControl name="Trip" datSet="States" confRev="1"/></LN0>
<LN lnClass="TCTR" inst="1" lnType="Any"/><LN lnClass="XCBR" inst="1" lnType="Any"/>
<LN lnClass="TVTR" inst="1" lnType="Any"><DOI name="Sv">
  <SDI name="units"><DAI name="SIUnit"><Val>V</Val></DAI>
    <DAI name="multiplier"><Val>k</Val></DAI></SDI>
  <SDI name="sVC"><DAI name="scaleFactor"><Val>0.5</Val></DAI>
    <DAI name="offset"><Val>-1</Val></DAI></SDI></DOI></LN>
</LDevice></Server></AccessPoint></IED><DataTypeTemplates>
<LNodeType id="Any"><DO name="Sv" type="SAV"/><DO name="Tr" type="ACT"/><DO name="Pos" type="DPC"/>
</LNodeType>
<DOType id="SAV"><DA name="instMag" bType="Struct" type="Analog" fc="MX"/>
  <DA name="q" bType="Quality" fc="MX"/></DOType>
<DOType id="ACT"><DA name="general" bType="BOOLEAN" fc="ST"/></DOType>
<DOType id="DPC"><DA name="stVal" bType="Dbpos" fc="ST"/><DA name="ctlModel" bType="Enum" fc="CF"/>
  <DA name="q" bType="Quality" fc="ST"/></DOType>
<DAType id="Analog"><BDA name="i" bType="INT32"/></DAType></DataTypeTemplates></SCL>"""


class Publisher:
    """Sends on an interface. Once it has a `report`, it sends what that gives for each sample."""

    RATE = 4000

    def __init__(self, interface: str) -> None:
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self._socket.bind((interface, 0))
        self.report: Callable[[int], list[bytes]] | None = None
        self.sent = 0  # Reports.
        self._closed = False
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def send(self, frame: bytes) -> None:
        self._socket.send(frame)

    def close(self) -> None:
        self._closed = True
        self._thread.join()
        self._socket.close()

    def _run(self) -> None:
        # Python's own would give up the interpreter's lock at each frame, for up to 5 ms.
        send = ctypes.PyDLL(None).send
        done = time.time_ns() * self.RATE // SECOND
        while not self._closed:
            time.sleep(0.002)
            due = time.time_ns() * self.RATE // SECOND
            for number in range(done, due):
                if report := self.report:
                    for frame in report(number % self.RATE):
                        size = ctypes.c_size_t(len(frame))
                        assert send(self._socket.fileno(), frame, size, 0) == len(frame)
                    self.sent += 1
            done = due
