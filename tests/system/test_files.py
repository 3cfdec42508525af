"""What a file means comes out again: through a real cluster, and past readers of other makers."""

import cmath
import json
import re
import shutil
import struct
import subprocess
import xml.etree.ElementTree as ElementTree
from pathlib import Path
from typing import Any

import pytest
from comtrade import Record
from harness import Cluster
from pmu import RATE, Layout, frame
from usage import archived

ALL_TIME = ("1990-01-01T00:00:00Z", "2090-01-01T00:00:00Z")
FIRST = 1_617_438_615 * RATE  # 2021-04-03T08:30:15Z

RELAY = """North,R7,2013
2,1A,1D
1,IA,A,Line 4,A,0.1,0,0,-32767,32767,1000,1,S
1,Closed,,Bay 2,1
50
1
1000,3
03/04/2021,08:30:15.000000
03/04/2021,08:30:15.001500
ASCII
1
0,+2
6,0
"""


def records(cluster: Cluster, dataset: str) -> list[Any]:
    done = cluster("range", *ALL_TIME, "--dataset", dataset, "--json", "--wait", "60s")
    return [json.loads(line) for line in done.stdout.splitlines()]


def export(cluster: Cluster, dataset: str, folder: Path) -> Any:
    return cluster.json("export", *ALL_TIME, "--dataset", dataset, "--out", folder, "--json",
                        "--wait", "60s")


def relay(path: Path, cfg: str = RELAY) -> Path:
    path.parent.mkdir(exist_ok=True)
    path.write_text(cfg)
    path.with_suffix(".dat").write_text("1,0,10,1\n2,1000,,1\n3,2000,30,0\n")
    return path


def test_comtrade_in_and_out_gives_the_same_facts(cluster: Cluster, tmp_path: Path) -> None:
    cluster("import", relay(tmp_path / "relay.cfg"), "--dataset", "a")
    export(cluster, "a", tmp_path / "out")
    record = Record(tmp_path / "out" / "relay.cfg")
    current = record.analogs["IA"]
    assert (current.primary, current.secondary, current.side) == (1000, 1, "S")
    assert (current.phase, current.circuit, current.unit) == ("A", "Line 4", "A")
    assert (record.station, record.device, record.line_frequency) == ("North", "R7", 50)
    assert record.trigger == "03/04/2021,08:30:15.001500"
    assert (record.time_codes, record.clock_quality) == (["0", "+2"], "6")
    assert record.normal_states == {"Closed": 1}
    assert record.nanos == [0, 1_000_000, 2_000_000]
    assert record.values == {"IA": [1, None, 3], "Closed": [1, 1, 0]}


def test_a_pmus_bad_data_and_clock_are_exported_as_such(cluster: Cluster, tmp_path: Path) -> None:
    layout = Layout()
    capture = tmp_path / "pmu.bin"
    capture.write_bytes(layout.config() + b"".join(
        layout.data(FIRST + i, stat) for i, stat in enumerate((0, 0xC000, 0x2800))))
    cluster("import", capture, "--dataset", "a")
    assert "bad data" in str(export(cluster, "a", tmp_path / "out"))
    record = Record(tmp_path / "out" / "North.cfg")
    assert record.values["frequency"] == [50.025, None, 50.025]
    assert record.values["bad_data"] == [0, 1, 0]
    assert (record.line_frequency, record.clock_quality) == (50, "F")
    assert record.trigger == "03/04/2021,08:30:15.040000"


def test_an_export_has_the_stamps_where_they_differ_from_the_times(cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    path = tmp_path / "printed.csv"
    path.write_text("sensor,stamp,time,flags,v\n" + "".join(
        f"a,2021-04-03T08:30:{stamp}Z,2021-04-03T08:30:{time}Z,{flags},1\n"
        for stamp, time, flags in ((10, 10, ""), (11.5, 11, "corrected"), (12, 12, ""))))
    cluster("import", path, "--dataset", "a")
    export(cluster, "a", tmp_path / "out")
    assert Record(tmp_path / "out" / "a.cfg").nanos == [0, 1_500_000_000, 2_000_000_000]


def test_a_leap_second_is_in_no_earlier_picture(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "leap.csv"
    times = [f"2016-12-31T23:59:{second}Z" for second in ("59.0", "59.5", "60.0", "60.5")]
    path.write_text("time,n\n" + "".join(
        f"{time},{n}\n" for n, time in enumerate([*times, "2017-01-01T00:00:00Z"], 1)))
    assert "share a time" not in cluster("import", path, "--dataset", "a").stdout
    rows = records(cluster, "a")
    assert [(row["values"]["n"], row["flags"]) for row in rows] == [
        (1, []), (2, []), (3, ["leap_second"]), (4, ["leap_second"]), (5, [])]
    assert (rows[3]["stamp"], rows[3]["time"]) == (
        "2017-01-01T00:00:00.000000000Z", "2016-12-31T23:59:59.500000000Z")
    for instant, n in (("2016-12-31T23:59:59.2Z", 1), ("2017-01-01T00:00:00Z", 5)):
        picture = cluster.json("at", instant, "--dataset", "a", "--json")
        assert picture["records"][0]["values"]["n"] == n
    export(cluster, "a", tmp_path / "out")
    record = Record(tmp_path / "out" / "leap.cfg")
    assert (record.leap_second, record.nanos) == ("1", [i * 500_000_000 for i in range(5)])


def test_the_late_logs_csv_imports_as_the_same_records(cluster: Cluster, tmp_path: Path) -> None:
    types = {"f": "float32", "n": "int64", "w": "uint16", "raw": "blob"}
    values = {"f": 0.1, "n": 7, "w": 9, "raw": "0x00112233445566778899"}
    lines = [{"sensor": "north", "time": f"2021-04-03T08:30:1{i}Z", "values": values,
              "types": types, "units": {"f": "Hz"}, "flags": flags}
             for i, flags in enumerate(([], ["bad_data", "device=0xc000"]))]
    lines.append({"sensor": "south", "time": "2021-04-03T08:30:12Z", "values": {"on": True}})
    cluster("write", input="".join(json.dumps(line) + "\n" for line in lines), expect=9)
    path = tmp_path / "late.csv"
    path.write_text(cluster("late", *ALL_TIME, "--format", "csv").stdout)
    cluster("import", path, "--dataset", "a")

    late = [json.loads(line) for line in cluster("late", *ALL_TIME, "--json").stdout.splitlines()]
    kept = records(cluster, "a")
    assert len(late) == 3
    for row in late + kept:
        row.pop("reason", None), row.pop("state", None)
    assert kept == late
    listing = cluster("sensors", "--dataset", "a", "--json").stdout
    assert all(kind in listing for kind in types.values())


def test_files_of_two_sources_never_make_one_sensor(cluster: Cluster, tmp_path: Path) -> None:
    north = relay(tmp_path / "north" / "fault.cfg")
    later = RELAY.replace("03/04", "04/04")
    for change, cause in ((("North", "South"), "station"), (("1000,1,S", "400,1,S"), "400:1")):
        other = relay(tmp_path / "other" / "fault.cfg", later.replace(*change))
        assert cause in cluster("import", north, other, "--dataset", "a", expect=1).stderr

    tables = [tmp_path / "north" / "log.csv", tmp_path / "other" / "log.csv"]
    for table, volts in zip(tables, (230, 69)):
        table.write_text(f"t,kV\n1617438615,{volts}\n1617438616,{volts}\n")
    assert "same span" in cluster("import", *tables, "--dataset", "a", expect=1).stderr
    assert "overlap" in cluster("import", *tables, "--dataset", "a", "--sensor", "one").stdout


def test_a_flag_that_a_file_has_no_use_for_is_named(cluster: Cluster, tmp_path: Path) -> None:
    table = tmp_path / "table.csv"
    table.write_text("t,v\n2021-04-03T08:30:15Z,1\n")
    notes = cluster.json("import", relay(tmp_path / "relay.cfg"), table, "--dataset", "a", "--json",
                         "--tz", "Asia/Tokyo", "--skip", "1", "--date-order", "mdy")["notes"]
    unused = {(Path(note.split(": ")[0]).name, note.split()[1]) for note in notes
              if "not applied" in note}
    assert unused == {("relay.cfg", "--tz"), ("relay.cfg", "--skip"), ("table.csv", "--tz"),
                      ("table.csv", "--date-order")}
    assert records(cluster, "a")[0]["stamp"].startswith("2021-03-04")


def test_rows_that_lie_years_from_the_rest_are_counted(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "north.csv"
    path.write_text("t,v\n" + "".join(f"{year}-04-03T08:30:1{second}Z,1\n"
                                      for second, year in enumerate((2021, 1970, 2036, 2021))))
    report = cluster("import", path, "--dataset", "a").stdout
    assert re.search("'north' that are over a year from the rest, such as 1970.*: 2", report)


def test_write_stamps_an_archives_leap_second_at_midnight(cluster: Cluster) -> None:
    cluster("dataset", "create", "a", "--archive")
    line = {"sensor": "north", "time": "2016-12-31T23:59:59.5Z", "flags": ["leap_second"],
            "values": {"n": 1}}
    answer = cluster.json("write", "--dataset", "a", input=json.dumps(line))
    assert answer["stamp"] == "2017-01-01T00:00:00.000000000Z"


def pcap_of(frames: list[bytes], host: int = 1) -> bytes:
    """Each frame as a UDP datagram from the usual port, in bare IP."""
    packets = [struct.pack(">BxH4xxB2x4B4BHHH2x", 0x45, 28 + len(each), 17, 127, 0, 0, host, 127,
                           0, 0, 2, 4713, 50_000, 8 + len(each)) + each for each in frames]
    return struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 0xFFFF, 101) + b"".join(
        struct.pack("<8xII", len(packet), len(packet)) + packet for packet in packets)


@pytest.mark.parametrize("way", ["together", "in steps", "amended"])
def test_twins_keep_their_sensors_from_capture_to_capture(cluster: Cluster, tmp_path: Path,
                                                          way: str) -> None:
    files = []
    for number, hosts in enumerate([(1, 3), (3, 1), (3,)], FIRST):
        layouts = [(Layout(volts_per_bit=host), host) for host in hosts]
        parts = [pcap_of([each.config(), each.data(number)], host) for each, host in layouts]
        files.append(tmp_path / f"{number}.pcap")
        files[-1].write_bytes(parts[0] + b"".join(part[24:] for part in parts[1:]))
    target = ["--amend", "live"] if way == "amended" else ["--dataset", "a"]
    if way != "together":
        cluster("import", files.pop(0), *target, *(["--keep-open"] if way == "in steps" else []))
    assert "from 127.0.0.3 is the sensor 'North~2'" in cluster("import", *files, *target).stdout
    done = cluster("late", *ALL_TIME, "--json") if way == "amended" else None
    rows = list(map(json.loads, done.stdout.splitlines())) if done else records(cluster, "a")
    scales = [(row["sensor"], round(row["values"]["VA.mag"] / (FIRST % 0x10000))) for row in rows]
    assert sorted(scales) == [("North", 1)] * 2 + [("North~2", 3)] * 3


def test_an_amendment_never_joins_two_sources(cluster: Cluster, tmp_path: Path) -> None:
    tables = [tmp_path / f"{folder}/log.csv" for folder in ("north", "south")]
    for table, volts in zip(tables, (230, 69)):
        table.parent.mkdir()
        table.write_text(f"t,kV\n1617438615,{volts}\n1617438616,{volts}\n")
    assert "two sources" in cluster("import", *tables, "--amend", "live", expect=1).stderr
    cluster("import", relay(tmp_path / "a" / "fault.cfg"), "--amend", "live")
    other = relay(tmp_path / "b" / "fault.cfg", RELAY.replace("North", "South"))
    assert "station" in cluster("import", other, "--amend", "live", expect=1).stderr


def every_format() -> list[bytes]:
    """A frame of 16 PMUs, one for each FORMAT, with a voltage, a current and an analog."""
    config, data = struct.pack(">IH", 1_000_000, 16), b""
    for form in range(16):
        names = [name.ljust(16).encode() for name in (f"PMU {form}", "V", "I", "heat")]
        config += names[0] + struct.pack(">5H", form, form, 2, 1, 0) + b"".join(names[1:])
        config += struct.pack(">IIIHH", 915_527, 1 << 24 | 45_776, 1, form % 2, 0)
        phasors = (struct.pack(">4f", 7200.5, -2.25, 410.25, 0.5) if form & 2 else
                   struct.pack(">4h", 14_635, -20_944, 1092, 5236))
        frequency = struct.pack(">2f", 59.75, -0.25) if form & 8 else struct.pack(">2h", -125, 30)
        analog = struct.pack(">f", 81.5) if form & 4 else struct.pack(">h", 81)
        data += bytes(2) + phasors + frequency + analog
    return [frame(3, config + struct.pack(">h", RATE)), frame(0, data, FIRST + 7)]


@pytest.mark.skipif(shutil.which("tshark") is None, reason="tshark is not installed")
@pytest.mark.parametrize("container", ["pcap", "pcapng"])
def test_every_c37_format_reads_as_tshark_reads_it(cluster: Cluster, tmp_path: Path,
                                                   container: str) -> None:
    made, capture = tmp_path / "made", tmp_path / f"capture.{container}"
    made.write_bytes(pcap_of(every_format()))
    subprocess.run(["tshark", "-r", made, "-F", container, "-w", capture], check=True)
    tree = subprocess.run(["tshark", "-r", capture, "-Y", "synphasor.frtype == 0", "-T", "pdml"],
                          check=True, capture_output=True).stdout
    shown = "\n".join(field.get("showname") or field.get("show") or ""
                      for field in ElementTree.fromstring(tree).iter("field"))
    cluster("import", capture, "--dataset", "a")
    ours = {row["sensor"]: row["values"] for row in records(cluster, "a")}
    stations = shown.split('Station: "')[1:]
    assert len(stations) == len(ours) == 16
    for station in stations:
        values = ours[station.split('"')[0].strip()]

        def number(pattern: str) -> float:
            return float(re.findall(pattern + r"(-?[\d.]+)", station)[0])

        for name in "VI":
            theirs = complex(number(f'"{name} *",.* alt +'), number(f'"{name} *",.*j *'))
            phasor = (cmath.rect(values[f"{name}.mag"], values[f"{name}.angle"])
                      if f"{name}.mag" in values else
                      complex(values[f"{name}.re"], values[f"{name}.im"]))
            assert phasor == pytest.approx(theirs, abs=0.002), station
        assert [values["frequency"], values["rocof"], values["heat"]] == [
            number("ctual frequency.*?: "), number("change of frequency: "), number('"heat *", ')]


@pytest.mark.parametrize("shared, rounded_by", [(10, -333), (10, 333), (1, 333)])
def test_rows_that_two_files_round_differently_are_stored_once(
        trio: Cluster, tmp_path: Path, shared: int, rounded_by: int) -> None:
    for name, numbers, off in ("a", range(20), 0), ("b", range(20 - shared, 30), rounded_by):
        (tmp_path / f"{name}.csv").write_text("time,v\n" + "".join(
            f"{1_617_438_615 * 10**9 + n * 10**6 + off},{n}\n" for n in numbers))
    trio("import", tmp_path / "a.csv", tmp_path / "b.csv", "--dataset", "a", "--sensor", "one")
    assert [row["values"]["v"] for row in archived(trio, "a")] == list(range(30))
