"""A file is read rightly, or refused, or its report says what was left out."""

import socket
import struct
import time
from collections.abc import Callable
from typing import NamedTuple

import pytest
from harness import Cluster
from pmu import RATE
from scripted_pmu import Pmu, config, data, magnitude
from usage import MS, SECOND, archived, import_text, nanos

SOC = 1_580_551_205


def test_a_file_that_changed_is_not_stored_twice(trio: Cluster) -> None:
    def log(seconds: range) -> str:
        return "time,amps\n" + "".join(f"2020-01-01T00:00:{n:02}Z,{n}\n" for n in seconds)

    import_text(trio, "feeder.csv", log(range(6)), "--dataset", "log", "--keep-open")
    import_text(trio, "feeder.csv", log(range(2, 8)), "--dataset", "log", expect=None)
    trio("dataset", "finish", "log", expect=None)
    amps = [each["values"]["amps"] for each in archived(trio, "log")]
    assert amps and amps == sorted(set(amps))


FROM_START = ["--start", "2021-07-01T14:00:00Z", "--time-unit", "ms"]

# Each has its options, and the times of its rows in UTC, or none if it can only be refused.
TABLES: dict[str, tuple[str, list[str], list[str] | None]] = {
    "local-date-and-time-beside-a-stamp": (
        "Timestamp,Local date,Local time,kV\n2021-07-01T14:00:00.020Z,2021-07-01,10:00:00,229.8\n"
        "2021-07-01T14:00:00.040Z,2021-07-01,10:00:00,141.2\n",
        [], ["14:00:00.020", "14:00:00.040"]),
    "start-and-end": (
        "date,start,end,kA\n2021-07-01,08:37:10,08:37:12,3.1\n2021-07-01,11:06:00,11:06:01,8.2\n",
        [], ["08:37:10.000", "11:06:00.000"]),
    "sample-number-first": (
        "Sample,Elapsed [ms],IA\n1,0,5\n2,250,6\n3,500,7\n",
        FROM_START, ["14:00:00.000", "14:00:00.250", "14:00:00.500"]),
    "thousands-in-the-time": (
        't,IA\n500,1.5\n"1,000",2.5\n"1,500",3.5\n',
        [*FROM_START, "--decimal", "."], ["14:00:00.500", "14:00:01.000", "14:00:01.500"]),
    "spreadsheet-error-for-a-time": (
        "time,IA,IB\n2021-07-01T14:00:00Z,1,2\n#VALUE!,18000,\n2021-07-01T14:00:02Z,5,6\n",
        [], None),
}


@pytest.mark.parametrize("name", TABLES)
def test_a_tables_times_are_right_or_it_is_refused(trio: Cluster, name: str) -> None:
    text, options, times = TABLES[name]
    done = import_text(trio, "table.csv", text, "--dataset", "table", *options, expect=None)
    if done.returncode != 1:
        assert [each["time"][11:23] for each in archived(trio, "table")] == times


def test_a_signed_stat_is_flagged_or_named(trio: Cluster) -> None:
    text = "time,STAT,Hz\n2021-07-01T14:00:00Z,0,50\n2021-07-01T14:00:01Z,-32768,0\n"
    done = import_text(trio, "table.csv", text, "--dataset", "table", expect=None)
    told = done.returncode == 1 or "STAT" in done.stdout + done.stderr
    assert told or "bad_data" in archived(trio, "table")[1]["flags"]


class Packet(NamedTuple):
    port: int
    payload: bytes
    sequence: int | None = None  # A datagram has none.

    def ethernet(self, number: int) -> bytes:
        if self.sequence is None:
            head = struct.pack(">4H", self.port, self.port, 8 + len(self.payload), 0)
        else:
            head = struct.pack(">HHIIBBHHH", self.port, 50_000 + self.port, self.sequence, 1, 0x50,
                               0x18, 8192, 0, 0)
        return bytes(12) + struct.pack(
            ">HBBHHHBBH4s4s", 0x800, 0x45, 0, 20 + len(head) + len(self.payload), number % 65536, 0,
            64, socket.IPPROTO_UDP if self.sequence is None else socket.IPPROTO_TCP, 0,
            socket.inet_aton("192.0.2.7"), socket.inet_aton("192.0.2.1")) + head + self.payload


CONFIG = config(Pmu())
FRAME_SIZE = len(data(0, (0, 0)))


def segments(port: int, numbers: range, volts: Callable[[int], int] = int) -> list[Packet]:
    return [Packet(port, data(SOC * RATE + n, (0, volts(n))), 9000 + n * FRAME_SIZE)
            for n in numbers]


def datagrams(numbers: range) -> list[Packet]:
    return [Packet(4713, data(SOC * RATE + n, (0, n))) for n in numbers]


def import_capture(cluster: Cluster, packets: list[Packet], *flags: str,
                   name: str = "wire.pcap") -> tuple[list[int], bool]:
    """The magnitudes that were stored, and whether there was a note or an error about the file."""
    content = [struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)]
    for number, packet in enumerate(packets):
        whole = packet.ethernet(number)
        second, part = divmod(number, RATE)
        content += struct.pack("<4I", SOC + second, part * 20_000, len(whole), len(whole)), whole
    done = import_text(cluster, name, b"".join(content), "--dataset", "wire", *flags, expect=None)
    if "--keep-open" in flags:
        return [], False
    return list(map(magnitude, archived(cluster, "wire"))), ".pcap" in done.stdout + done.stderr


def test_a_port_with_no_configuration_does_not_borrow_anothers(trio: Cluster) -> None:
    pairs = zip(segments(4002, range(50), lambda _: 2000),
                segments(4001, range(50), lambda _: 1000))
    volts, _ = import_capture(trio, [Packet(4002, CONFIG, 9000 - len(CONFIG)),
                                     *(each for pair in pairs for each in pair)])
    assert 1000 not in volts


def test_the_ports_of_one_host_keep_their_sensors_from_file_to_file(trio: Cluster) -> None:
    def connection(port: int, first: int) -> list[Packet]:
        return [Packet(port, CONFIG, 9000 + first * FRAME_SIZE - len(CONFIG)),
                *segments(port, range(first, first + 5), lambda _: port)]

    import_capture(trio, connection(4001, 0) + connection(4002, 10), "--keep-open")
    import_capture(trio, connection(4002, 20) + connection(4001, 20), name="next.pcap")
    assert {(each["sensor"], magnitude(each)) for each in archived(trio, "wire")} == {
        ("North", 4001), ("North~2", 4002)}


def test_parts_that_are_out_of_order_are_read_or_counted(trio: Cluster) -> None:
    volts, told = import_capture(trio, [
        *segments(4712, range(100, 200)), Packet(4712, CONFIG, 9000 + 200 * FRAME_SIZE),
        *segments(4712, range(100))])
    assert told or len(volts) == 200


def test_datagrams_may_come_before_their_configuration(trio: Cluster) -> None:
    volts, _ = import_capture(
        trio, [*datagrams(range(3)), Packet(4712, CONFIG, 1), *datagrams(range(3, 50))])
    assert [each for each in volts if each >= 3] == list(range(3, 50))


def test_a_mirrored_capture_with_outages_is_read_whole(trio: Cluster) -> None:
    heard = [*datagrams(range(3000)), *datagrams(range(3750, 5250)), *datagrams(range(6000, 9000))]
    volts, _ = import_capture(
        trio, [Packet(4713, CONFIG), *(each for each in heard for _ in range(2))])
    assert len(volts) == len(heard)


def recording(cluster: Cluster, name: str, second: int, trigger_us: int = 0, skew: int = 0,
              rates: str = "1|1000,3", first_stamp: int = 0) -> str:
    """Writes a COMTRADE record of three samples."""
    when = time.strftime("%d/%m/%Y,%H:%M:%S", time.gmtime(second))
    file = cluster.dir / f"{name}.cfg"
    file.with_suffix(".dat").write_text(
        "".join(f"{n + 1},{first_stamp + 1000 * n},{n}\r\n" for n in range(3)))
    file.write_text((f"Cedar,R1,2013|1,1A,0D|1,IA,,,A,1,0,{skew},-32767,32767,1,1,P|50|{rates}|"
                     f"{when}.000000|{when}.{trigger_us:06}|ASCII|1|0,0|0,0|").replace("|", "\r\n"))
    return str(file)


def exported(cluster: Cluster, second: int, *args: object) -> tuple[list[str], str]:
    """The lines of the relay's .cfg, and the report."""
    done = cluster("export", f"@{second * SECOND - 1}", f"@{second * SECOND + 100 * MS}", "--out",
                   cluster.dir / "out", "--wait", "60s", *args)
    return (cluster.dir / "out" / "relay.cfg").read_text().splitlines(), done.stdout


def says(cluster: Cluster, word: str, text: str) -> bool:
    return word in text.replace(str(cluster.dir), "")  # The folder is named for the test.


def test_the_trigger_of_an_amendment_is_kept_or_named(trio: Cluster) -> None:
    time.sleep(3)
    first = int(time.time()) - 2
    said = [trio("import", recording(trio, f"shot{n}", first + n, trigger_us=2000), "--amend",
                 "live", "--sensor", "relay").stdout for n in range(2)][1]
    lines, report = exported(trio, first + 1, "--with-late")
    assert says(trio, "trigger", said + report) or lines[7].endswith(".002000")


def test_the_skew_of_a_second_file_is_kept_or_named(trio: Cluster) -> None:
    done = trio("import", recording(trio, "a", SOC), recording(trio, "b", SOC + 1, skew=250),
                "--dataset", "two", "--sensor", "relay", expect=None)
    told = done.returncode == 1 or says(trio, "skew", done.stdout + done.stderr)
    assert told or exported(trio, SOC + 1, "--dataset", "two")[0][2].split(",")[7] == "250"


def test_the_first_sample_is_at_the_time_that_its_file_gives(trio: Cluster) -> None:
    file = recording(trio, "early", SOC, trigger_us=2000, rates="0|0,3", first_stamp=-2000)
    done = trio("import", file, "--dataset", "early", expect=None)
    told = done.returncode == 1 or "early.cfg:" in done.stdout + done.stderr
    assert told or nanos(archived(trio, "early")[0]["time"]) == SOC * SECOND


@pytest.mark.parametrize("seconds, name, flags", [
    (range(2, 8), "copy/log.csv", ["--sensor", "log"]), (range(7, 9), "log.csv", []),
    (range(2, 12), "log.csv", ["--sensor", "log"]), (range(1, 3), "log.csv", []),
    (range(5, 12), "log (1).csv", ["--sensor", "log"]), (range(2, 4), "b.csv", ["--sensor", "log"]),
    (range(7, 9), "b.csv", ["--sensor", "log"])])
def test_a_log_that_lost_rows_is_refused_however_it_is_given(
        trio: Cluster, seconds: range, name: str, flags: list[str]) -> None:
    def log(rows: range, name: str = "log.csv") -> object:
        (path := trio.dir / name).parent.mkdir(exist_ok=True)
        path.write_text("time,v\n" + "".join(f"2020-01-01T00:00:{n:02}Z,{n}\n" for n in rows))
        return path

    for rows in (range(6), range(8)):
        trio("import", log(rows), "--dataset", "a", "--keep-open")
    trio("import", log(seconds, name), "--dataset", "a", *flags, expect=8)
    trio("import", log(range(8, 10)), "--dataset", "a")
    assert [each["values"]["v"] for each in archived(trio, "a")] == list(range(10))


@pytest.mark.parametrize("steps", [["ab", "ab"], ["a", "ab", "abc"], ["ba", "bac"]])
def test_rows_that_files_share_are_stored_once(trio: Cluster, steps: list[str]) -> None:
    spans = {"a": range(20), "b": range(5, 30), "c": range(29, 32)}
    for name, rows in spans.items():
        (trio.dir / f"{name}.csv").write_text(
            "time,v\n" + "".join(f"2020-01-01T00:00:{n:02}Z,{n}\n" for n in rows))
    for names in steps:
        trio("import", *(trio.dir / f"{name}.csv" for name in names), "--dataset", "a", "--sensor",
             "p", "--keep-open")
    trio("dataset", "finish", "a")
    assert [each["values"]["v"] for each in archived(trio, "a")] == [
        *range(32 if "c" in steps[-1] else 30)]


def test_an_amendments_trigger_changes_no_earlier_export(trio: Cluster) -> None:
    time.sleep(3)
    first = int(time.time()) - 2

    def amend(name: str, second: int, trigger_us: int) -> str:
        file = recording(trio, name, second, trigger_us=trigger_us)
        return str(trio.json("import", file, "--amend", "live", "--sensor", "relay",
                             "--json").get("revision"))

    def export(folder: str, second: int, revision: str) -> dict[str, str]:
        trio("export", f"@{second * SECOND - 1}", f"@{second * SECOND + 100 * MS}", "--out",
             trio.dir / folder, "--revision", revision, "--wait", "60s")
        return {file.suffix: file.read_text("latin-1") for file in (trio.dir / folder).iterdir()}

    revision = amend("one", first, 1000)
    before = export("before", first, revision)
    amend("again", first, 2000)
    later = amend("two", first + 1, 2000)
    assert export("after", first, revision) == before
    assert before[".cfg"].splitlines()[7].endswith(".001000")
    assert export("two-out", first + 1, later)[".cfg"].splitlines()[7].endswith(".002000")
