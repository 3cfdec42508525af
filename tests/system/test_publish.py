"""`publish`, as a state estimator, tshark and `gateway` hear it."""

import binascii
import contextlib
import json
import math
import shutil
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from gateways import start, stop, stored
from harness import PATIENCE_S, Cluster, eventually, private_host
from pmu import RATE, frame
from scripted_pmu import Scripted

STOP, START, HEADER, CFG2, CFG3 = 1, 2, 3, 5, 6


class Client:
    def __init__(self, address: tuple[str, int]) -> None:
        self.socket = socket.create_connection(address, PATIENCE_S)

    def close(self) -> None:
        self.socket.close()

    def command(self, *codes: int) -> None:
        self.socket.sendall(b"".join(frame(4, struct.pack(">H", code)) for code in codes))

    def frame(self) -> bytes:
        """Empty at the end."""
        whole, size = b"", 4
        while len(whole) < size and (more := self.socket.recv(size - len(whole))):
            whole += more
            size = int.from_bytes(whole[2:4], "big") if len(whole) >= 4 else 4
        assert not whole or binascii.crc_hqx(whole, 0xFFFF) == 0
        return whole

    def reports(self, count: int, rate: int) -> list[int]:
        times = [struct.unpack_from(">II", self.frame(), 6) for _ in range(count)]
        return [second * rate + round(micros * rate / 1e6) for second, micros in times]


@contextlib.contextmanager
def publishing(cluster: Cluster, *args: object) -> Iterator[tuple[str, int]]:
    address = (private_host(), 4712)
    process = cluster.spawn("publish", "--c37118", address[0], *args)
    assert process.stdout and process.stderr
    assert "ready" in process.stdout.readline(), process.stderr.read()
    yield address
    process.terminate()
    assert process.wait(PATIENCE_S) == 0


def simulate(cluster: Cluster) -> None:
    """Two concentrators of two PMUs, at 60 frames a second."""
    devices = cluster.spawn("simulate", "--c37118", private_host(), "--devices", 2, "--pmus", 2)
    assert devices.stdout
    start(cluster, "".join(devices.stdout.readline() for _ in range(4)))
    cluster("at", "now", "--sensors", "pmu-3", "--wait", "60s")


def dissect(folder: Path, frames: list[bytes]) -> list[str]:
    """What tshark says of each."""
    dump = "".join(f"0 {each.hex(' ')}\n" for each in frames)
    subprocess.run(["text2pcap", "-q", "-T", "4712,50000", "-", folder / "frames.pcap"],
                   input=dump, text=True, check=True, capture_output=True)
    done = subprocess.run(["tshark", "-r", folder / "frames.pcap", "-O", "synphasor"], text=True,
                          check=True, capture_output=True)
    return done.stdout.split("IEEE C37.118 Synchrophasor Protocol")[1:]


@pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark")
def test_tshark_reads_an_archive_with_its_units_and_its_gaps(cluster: Cluster) -> None:
    path = cluster.dir / "Süd.cfg"
    path.write_text("\n".join([
        "Süd,relay,1999", "5,4A,1D", "1,VA.mag,A,,kV,0.0001,0,0,0,9999,1000,1,S",
        "2,VA.angle,A,,deg,1,0,0,0,9999,1,1,P", "3,frequency,,,Hz,0.01,0,0,0,9999,1,1,P",
        "4,load,,,MW,1,0,0,0,9999,1,1,P", "1,closed,,,0", "50", "0", "0,5",
        *2 * ["03/04/2021,08:30:00.000000"], "ASCII", "1\n"]))
    path.with_suffix(".dat").write_text("".join(
        f"{row + 1},{tenth * 100_000},1325,90,5025,{tenth},1\n"
        for row, tenth in enumerate((0, 1, 2, 4, 5))))
    cluster("import", path, "--dataset", "old", "--tz", "UTC")
    with publishing(cluster, "--rate", 10, "--dataset", "old", "--id", 9) as address:
        client = Client(address)
        client.command(HEADER, CFG3, CFG2, START)
        frames = list(iter(client.frame, b""))
    header, cfg3, cfg2, *data = dissect(cluster.dir, frames)
    assert len(data) == 6 and not any("alformed" in each for each in (header, cfg3, cfg2, *data))
    assert "Süd".encode() in frames[1] and "Rate of transmission: 10 " in cfg2
    assert all("(Stream source ID): 9" in each and "[correct]" in each for each in (cfg2, *data))
    for tenth, text in enumerate(data):
        assert f"Fraction of second (raw): {tenth * 100_000}\n" in text
        if tenth == 3:
            assert "absent data tags have been inserted" in text and "nan" in text
        else:
            assert "Good measurement data" in text and "Actual frequency value: 50.25" in text
            assert "132500.000V ∠ 90.000°" in text and f'", {tenth}.000' in text
            assert "Digital status word #1: 0x0001" in text


def test_stat_marks_what_is_bad_unlocked_or_stale(patient: Cluster) -> None:
    patient("dataset", "set", "live", "--max-skew", "10s")
    patient("sensors", "a", "b", "--add", "n", "--rate", 1)
    patient("sensors", "switch", "--add", "n")
    first = int(time.time()) + 1
    rows = [("a", 0, []), ("b", 0, ["bad_data"]), ("switch", 0, []),
            ("a", 1, ["unlocked", "trigger"])]
    patient("write", input="".join(
        json.dumps({"sensor": name, "time": f"@{(first + step) * 10**9}", "flags": flags,
                    "values": {"n": 7}}) + "\n" for name, step, flags in rows))
    span = ["--from", f"@{(first - 2) * 10**9}", "--to", f"@{(first + 1) * 10**9}"]
    with publishing(patient, "--rate", 1, "--nominal-hz", 50, *span) as address:
        client = Client(address)
        client.command(START)
        parts = [list(struct.iter_unpack(">H8xf", each[14:-2])) for each in iter(client.frame, b"")]
    assert [[stat for stat, _ in row] for row in parts] == [
        [0x8000, 0x8000, 0x8000], [0, 0xC000, 0], [0x3800, 0x8000, 0]]
    assert all(math.isnan(n) if stat == 0x8000 else n == 7 for row in parts for stat, n in row)


def test_a_gateway_stores_from_it_just_what_was_stored(patient: Cluster) -> None:
    simulate(patient)
    patient("dataset", "create", "copy", "--lateness", "5s")
    with publishing(patient, "--rate", 60, "--sensors", "pmu-2",
                    "--sensors", "pmu-3") as (host, _):
        stop(start(patient, f'dataset = "copy"\ndevices = ["{host}"]'))
    listed = patient.json("sensors", "--dataset", "copy", "--json")["sensors"]
    # The two are of different concentrators, either of which may have been registered first.
    order = [each["name"] for each in patient.json("sensors", "--json")["sensors"]]
    assert [(each["name"], each["tags"]["idcode"]) for each in listed] == sorted(
        [("pmu-2", "2"), ("pmu-3", "3")], key=lambda each: order.index(each[0]))

    def facts(record: Any) -> Any:
        return record["time"], record["values"], record["flags"]

    copied = [facts(each) for each in stored(patient, "pmu-3", "now", "copy")]
    original = [facts(each) for each in stored(patient, "pmu-3")]
    first = original.index(copied[0])
    assert len(copied) >= 30 and copied == original[first:first + len(copied)]


def test_channels_and_past_names_select_what_is_replayed(patient: Cluster) -> None:
    simulate(patient)
    then = f"@{time.time_ns()}"
    patient("at", then, "--wait", "60s")
    patient("sensors", "pmu-1", "--rename", "later")
    with publishing(patient, "--rate", 60, "--from", then, "--sensors", "pmu-1", "--channels",
                    "IA.*", "--channels", "frequency") as address:
        client = Client(address)
        client.command(CFG2, START)
        config, data = client.frame(), client.frame()
    assert b"pmu-1 " in config and b"IA " in config and b"VA " not in config
    stat, amperes, _, hertz, _ = struct.unpack(">H4f", data[14:-2])
    assert (stat, round(amperes), round(hertz)) == (0, 400, 60)


def test_every_frame_comes_once_through_a_stall_and_each_kind_of_break(patient: Cluster) -> None:
    simulate(patient)
    with publishing(patient, "--rate", 60, "--resume") as address:
        client = Client(address)
        client.command(START)
        reports = client.reports(20, 60)
        with patient.paused(0), patient.paused(1), patient.paused(3), patient.paused(4):
            time.sleep(1.5)
        reports += client.reports(120, 60)
        client.command(STOP, HEADER)
        while (each := client.frame())[1] >> 4 == 0:
            second, micros = struct.unpack_from(">II", each, 6)
            reports.append(second * 60 + round(micros * 60 / 1e6))
        client.close()
        time.sleep(0.3)
        client = Client(address)
        client.command(START)
        reports += client.reports(40, 60)
    last = f"@{(reports[-1] * 10**6 + 30) // 60 * 1000}"  # As its frame gave it.
    with publishing(patient, "--rate", 60, "--from", last) as again:
        for client in (Client(again), Client(again)):
            client.command(START)
            more = client.reports(40, 60)
            assert reports + more == list(range(reports[0], reports[0] + len(reports) + 40))


def test_what_it_cannot_serve_is_refused_at_once(cluster: Cluster) -> None:
    def refusal(*args: object, code: int) -> str:
        return str(cluster("publish", "--c37118", private_host(), *args, expect=code).stderr)

    assert "whole number" in refusal("--rate", 59.94, code=2)
    assert "no sensor" in refusal("--rate", 60, code=1)
    cluster("sensors", *range(200), "--add", ",".join(f"c{n}" for n in range(100)),
            "--tag", "nominal_hz=60")
    assert "only 159 of these 200 sensors" in refusal("--rate", 60, code=2)
    with publishing(cluster, "--rate", 60, "--sensors", "1??") as address:
        client = Client(address)
        client.command(CFG3, CFG2)
        indexes = [each[14:16] for each in iter(client.frame, b"")]
    assert indexes == [b"\x00\x01", b"\xFF\xFF"]


def test_a_phasor_of_another_time_than_its_frames_is_marked(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    (tmp_path / "pmu.csv").write_text("sensor,stamp,time,flags,V.re,V.im\n" + "".join(
        f"pmu,{time},{time},,1,2\n" for time in (f"2021-04-03T08:30:15.{2 * n:02}Z"
                                                 for n in range(11))))
    cluster("import", tmp_path / "pmu.csv", "--dataset", "a")
    with publishing(cluster, "--rate", 20, "--dataset", "a", "--nominal-hz", 50) as address:
        client = Client(address)
        client.command(START)
        stats = [struct.unpack_from(">H", each, 14)[0] for each in iter(client.frame, b"")]
    assert stats[:5] == [0, 0x1000, 0, 0x1000, 0]


def test_a_bit_is_not_put_into_another_word(patient: Cluster) -> None:
    names = [b"TRIP" if i == 4 else b"BRK" if i == 20 else b"" for i in range(32)]
    config = frame(3, b"".join([
        struct.pack(">IH16s5H", 1_000_000, 1, b"North".ljust(16), 1, 1, 0, 0, 2),
        *(name.ljust(16) for name in names), struct.pack(">IIHHh", 0xFFFF, 0xFFFF, 1, 0, RATE)]))
    values = struct.pack(">HhhHH", 0, 0, 0, 0x10, 0)
    with Scripted(lambda number, _: frame(0, values, number), lambda: config) as device:
        start(patient, f'devices = ["{device.address}"]')
        eventually(lambda: "BRK" in patient("at", "now", "--json", "--wait", "60s").stdout)
        with publishing(patient, "--rate", RATE, "--channels", "digital1", "--channels",
                        "BRK") as address:
            client = Client(address)
            client.command(CFG2, START)
            described, data = client.frame(), client.frame()
            while data[14:16] != bytes(2):  # A stall left that report absent.
                data = client.frame()
    words = struct.unpack_from(">H", described, 44)[0]
    bit = (described.index(b"BRK") - 46) // 16
    sent = struct.unpack_from(f">{words}H", data, 24)
    assert (sent[0], sent[bit // 16] >> bit % 16 & 1) == (0x10, 0)
