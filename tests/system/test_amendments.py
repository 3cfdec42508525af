"""A file's row is never shown beside, or in place of, the sensor's own record of its time."""

import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from clocks import Clock
from harness import Cluster, eventually
from nodes import dead
from pmu import RATE
from python_package import freezeframe as ff
from scripted_pmu import Counting, Scripted, data, magnitude
from site_gateway import Gateway, final_records, late_log
from usage import (MS, SECOND, group_of, import_text, nanos, now, picture, place, record,
                   records_stored, rows, save, write)


def amend_north(cluster: Cluster, table: str, *args: str, expect: int = 0) -> str:
    done = import_text(cluster, "North.csv", table, "--amend", "live", "--same-units", *args,
                       expect=expect)
    return done.stdout + done.stderr


def move(cluster: Cluster) -> None:
    cluster("sensors", "relay", "--move-to", 1)
    save(cluster, "relay", 0)


@pytest.mark.parametrize("moved", ["never", "before", "between"])
def test_a_backlog_takes_the_place_of_the_rows_that_filled_its_gap(cluster: Cluster,
                                                                   moved: str) -> None:
    place(cluster, "relay", 0)
    save(cluster, "relay", 0)
    if moved == "before":
        move(cluster)
    first = time.time_ns() // MS * MS + MS
    times = [first + n * 20 * MS for n in range(10)]
    cluster("at", f"@{first + SECOND}", "--wait", "60s")
    import_text(cluster, "relay.csv", "time,v\n" + "".join(f"{t},1\n" for t in times),
                "--amend", "live")
    span = (f"@{first - MS}", f"@{times[-1] + MS}", "--with-late")
    revision = rows(cluster, "at", span[1], "--with-late")[0]["revision"]

    if moved == "between":
        move(cluster)
    backlog = [record("relay", 2, time=f"@{t - 333}") for t in times[3:]]
    assert {answer["status"] for answer in write(cluster, *backlog)} == {"late"}
    assert [row["values"]["v"] for row in rows(cluster, "range", *span)] == [1] * 3 + [2] * 7
    assert picture(cluster, span[1], "--with-late")[0]["values"]["v"] == 2
    before = rows(cluster, "range", *span, "--revision", revision)
    assert [row["values"]["v"] for row in before] == [1] * 10


@pytest.mark.parametrize("behind", [-RATE // 4, RATE // 4, 2 * RATE])
def test_a_corrected_backlog_takes_the_place_of_the_rows(trio: Cluster, behind: int) -> None:
    held: list[int] = []
    holding = threading.Event()

    def report(number: int, _: int) -> bytes:
        held.append(number - behind)
        if holding.is_set():
            return b""
        return b"".join(data(held.pop(0), (0, 2)) for _ in range(len(held)))

    with Scripted(report) as device:
        Gateway(trio, f'correction_max = "5s"\n'
                      f'devices = [{{address = "{device.address}", clock = "tracked"}}]')
        eventually(lambda: records_stored(trio) > 3 * RATE)
        holding.set()
        eventually(lambda: len(held) > 20)
        times = [number * 10**9 // RATE for number in held[10:20]]
        trio("at", now(0.5), "--wait", "60s")
        table = "time,VA.mag,VA.angle,frequency,rocof\n" + "".join(f"{t},1,0,50,0\n" for t in times)
        if behind > RATE:  # Its rows would lie too far from their records to give way.
            assert "--true-times" in amend_north(trio, table, expect=1)
        else:
            assert "--no-backlog" in amend_north(trio, table, expect=1)
            assert "Added 10 rows" in amend_north(trio, table, "--no-backlog")
        holding.clear()
        eventually(lambda: any(nanos(row["time"]) > times[-1] + MS for row in late_log(trio)))

    shown = [row for row in final_records(trio, "--with-late")
             if times[0] - MS < nanos(row["time"]) < times[-1] + MS]
    assert [(magnitude(row), "corrected" in row["flags"]) for row in shown] == [(2, True)] * 10


def test_a_file_is_added_while_a_node_is_down(trio: Cluster) -> None:
    stamp = save(trio, "relay")
    with dead(trio, 2):
        table = f"time,v\n{nanos(stamp) - MS},1\n"
        assert "Added 1 rows" in import_text(trio, "relay.csv", table, "--amend", "live").stdout


def record_a_clock_two_seconds_behind(trio: Cluster) -> None:
    with Counting() as device:
        device.ahead = -2 * RATE
        gateway = Gateway(trio, f'correction_max = "5s"\n'
                                f'devices = [{{address = "{device.address}", clock = "tracked"}}]')
        eventually(lambda: records_stored(trio) > 3 * RATE)
        gateway.stop()


def test_no_row_is_added_for_a_record_that_was_corrected_by_more_than_the_skew(
        trio: Cluster) -> None:
    record_a_clock_two_seconds_behind(trio)
    times = [row["time"] for row in final_records(trio)]
    trio("at", now(3), "--wait", "60s")
    for some in times[:10], times:
        table = "time,VA.mag,VA.angle,frequency,rocof\n" + "".join(f"{t},-1,0,50,0\n" for t in some)
        assert "Added 0 rows" in amend_north(trio, table)


def test_true_times_is_refused_for_a_file_that_shows_the_sensors_own_clock(trio: Cluster) -> None:
    record_a_clock_two_seconds_behind(trio)
    last = final_records(trio, "--with-late")[-1]
    trio("at", now(0.2), "--wait", "60s")

    def table(clock: str, first: int) -> str:
        return "time,VA.mag,VA.angle,frequency,rocof\n" + "".join(
            f"{nanos(last[clock]) + n * SECOND // RATE},{first + n},0,50,0\n"
            for n in range(-4, 6))

    own_clock = table("time", magnitude(last))
    assert "not true times" in amend_north(trio, own_clock, "--true-times", expect=1)
    right_clock = table("stamp", magnitude(last) + 1000)
    assert "Added 5 rows" in amend_north(trio, right_clock, "--true-times", "--no-backlog")


@pytest.mark.parametrize("behind", [-RATE // 4, RATE // 4, 2 * RATE])
def test_rows_with_true_times_fill_just_the_gaps(trio: Cluster, behind: int) -> None:
    period = SECOND // RATE

    def report(number: int, _: int) -> bytes:
        return data(number - behind, (0, 2)) if number % 40 < 30 else b""

    with Scripted(report) as device:
        gateway = Gateway(trio, f'correction_max = "5s"\n'
                                f'devices = [{{address = "{device.address}", clock = "tracked"}}]')
        eventually(lambda: records_stored(trio) > 2 * RATE)
        gateway.stop()
    trio("at", now(), "--wait", "60s")
    records = final_records(trio, "--with-late")
    stamps = sorted(nanos(row["stamp"]) for row in records if "corrected" in row["flags"])
    uncorrected = {nanos(row["time"]) for row in records if "corrected" not in row["flags"]}
    times = range(stamps[0] // period * period + period, stamps[-1], period)
    missed = [t for before, after in zip(stamps, stamps[1:]) if after - before > period * 3 // 2
              for t in times
              if before + period // 2 <= t < after - period // 2 and t not in uncorrected]
    assert missed

    table = "time,VA.mag,VA.angle,frequency,rocof\n" + "".join(f"{t},1,0,50,0\n" for t in times)
    assert f"Added {len(missed)} rows" in amend_north(trio, table, "--true-times")
    shown = final_records(trio, "--with-late")
    assert [nanos(row["stamp"]) for row in shown if magnitude(row) == 1] == missed
    assert "Added 0 rows" in amend_north(trio, table, "--true-times")


def test_a_clock_that_is_far_behind_does_not_make_an_amendment_wait(trio: Cluster) -> None:
    with Counting() as device:
        device.ahead = -600 * RATE
        Gateway(trio, f'correction_max = "1h"\n'
                      f'devices = [{{address = "{device.address}", clock = "tracked"}}]')
        eventually(lambda: records_stored(trio) > RATE)
        table = f"time,VA.mag,VA.angle,frequency,rocof\n{nanos(now(-3))},-1,0,50,0\n"
        assert "Added 1 rows" in amend_north(trio, table, "--true-times")


@pytest.mark.parametrize("stable", [True, False])
def test_a_row_whose_record_was_lifted_far_is_not_added(trio: Cluster, stable: bool) -> None:
    trio("dataset", "set", "live", "--lateness", "10s")
    with ff.connect(trio.file).writer() as writer:
        for sensor in "relay", "breaker":
            assert writer.append(sensor, {"v": 0}, time=time.time_ns()).status == "saved"
        times = [time.time_ns() + n * 20 * MS for n in range(1, 6)]
        time.sleep(1)
        trip = writer.append("relay", {"v": 1})
        reports = [writer.append("breaker", {"v": 1}, time=at, causes=[trip]) for at in times]
    end = f"@{reports[-1].stamp.astype(int)}"
    if stable:
        picture(trio, end)
    import_text(trio, "breaker.csv", "time,v\n" + "".join(f"{at},1\n" for at in times), "--amend",
                "live")
    assert len(rows(trio, "range", f"@{times[0] - 1}", end, "--sensors", "breaker",
                    "--with-late")) == len(times)


def test_the_stores_own_rows_are_not_added_if_their_times_are_out_of_order(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "5s")
    save(trio, "breaker", 0, time=f"@{time.time_ns()}")
    first = time.time_ns()
    write(trio, *(record("breaker", ms, seq=seq, time=f"@{first + ms * MS}")
                  for seq, ms in enumerate((0, 10, 50, 20, 30, 20, 40, 60), 1)))
    span = (f"@{first - 1}", f"@{first + SECOND}")
    table = trio("range", *span, "--format", "csv", "--wait", "60s").stdout
    assert "lifted" in table
    assert "Added 0 rows" in import_text(trio, "own.csv", table, "--amend", "live").stdout
    assert "Added 8 rows" in import_text(trio, "own.csv", table, "--amend", "live", "--sensor",
                                         "copy").stdout
    assert len(rows(trio, "range", *span, "--sensors", "copy", "--with-late")) == 8


@pytest.mark.parametrize("step, rounded_by", [(MS, 333), (100, 0)])
def test_files_that_overlap_add_each_report_once(trio: Cluster, tmp_path: Path, step: int,
                                                 rounded_by: int) -> None:
    first = nanos(save(trio, "relay")) - SECOND

    def table(name: str, numbers: range, early: int = 0, sign: int = 1) -> Path:
        (tmp_path / name).write_text(
            "time,v\n" + "".join(f"{first + n * step - early},{sign * n}\n" for n in numbers))
        return tmp_path / name

    one, options = table("a.csv", range(20)), ("--sensor", "relay", "--amend", "live")
    other = table("b.csv", range(10, 30), rounded_by, sign=-1)
    assert "different rows" in trio("import", one, other, *options, expect=1).stderr
    added = trio("import", one, table("b.csv", range(10, 30), rounded_by), *options)
    assert "Added 30 rows" in added.stdout
    shown = rows(trio, "range", f"@{first - 1}", f"@{first + 30 * step}", "--with-late")
    assert [row["values"]["v"] for row in shown] == list(range(30))


def test_a_row_is_not_added_for_a_record_that_a_longer_lateness_let_in(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "10s")
    with ff.connect(trio.file).writer() as writer:
        assert writer.append("relay", {"v": 0}, time=time.time_ns()).status == "saved"
        delayed = time.time_ns()
        for _ in range(20):
            time.sleep(0.1)
            writer.append("relay", {"v": 0}, time=time.time_ns())
        last = writer.append("relay", {"v": 7}, time=delayed)
    trio("dataset", "set", "live", "--lateness", "2ms")
    picture(trio, f"@{last.stamp.astype(int)}")
    table = f"time,v\n{delayed},7\n"
    assert "Added 0 rows" in import_text(trio, "relay.csv", table, "--amend", "live").stdout


@pytest.fixture
def device() -> Iterator[Counting]:
    with Counting() as counting:
        yield counting


@pytest.mark.parametrize("clock_error", [-120, 0])
@pytest.mark.parametrize("other_group", ["level", "behind"])
def test_a_file_changes_no_earlier_bundle(cluster: Cluster, tmp_path: Path, clock_error: int,
                                          other_group: str, device: Counting) -> None:
    behind_s = 5 if other_group == "behind" else 0
    device.ahead = -behind_s * RATE
    Gateway(cluster, f'devices = ["{device.address}"]', env=Clock(tmp_path, -behind_s).env)
    eventually(lambda: records_stored(cluster) > RATE)
    place(cluster, "relay", 1 - group_of(cluster, "North"))
    first = int(time.time()) - 600
    write(cluster, *(record("relay", n, time=f"@{first * SECOND + n * 10 * MS}")
                     for n in range(5)))
    cluster("export", f"@{(first - 1) * SECOND}", f"@{(first + 1) * SECOND}", "--with-late",
            "--bundle", tmp_path / "bundle", "--sensors", "relay", "--wait", "60s")
    at = time.strftime("%d/%m/%Y,%H:%M:%S", time.gmtime(first))
    (tmp_path / "relay.cfg").write_text(
        f"st,dev,1999\n1,1A,0D\n1,v,,,,1,0,0,-999,999,1,1,P\n60\n1\n100,10\n{at}.000000\n"
        f"{at}.030000\nASCII\n1\n")
    (tmp_path / "relay.dat").write_text("".join(f"{n + 1},{n * 10000},{n}\n" for n in range(10)))
    added = cluster.run("import", tmp_path / "relay.cfg", "--sensor", "relay", "--amend", "live",
                        "--tz", "UTC", env=Clock(tmp_path, clock_error).env)
    assert "Added 5 rows" in added.stdout
    cluster("verify", "--bundle", tmp_path / "bundle", "--wait", "60s")


@pytest.mark.parametrize("heading, same, other", [("v,w,why", "1,2,a", "2,1,a"),
                                                  ("w,v,why", "2,1,a", "1,2,a")])
def test_files_of_a_new_sensor_are_compared_by_their_values(
        trio: Cluster, tmp_path: Path, heading: str, same: str, other: str) -> None:
    at = time.time_ns() - SECOND
    (one := tmp_path / "a.csv").write_text(f"time,v,w,why\n{at},1,2,a\n{at + MS},0,0,{'x' * 40}\n")
    amend = "import", one, (two := tmp_path / "b.csv"), "--sensor", "new", "--amend", "live"
    two.write_text(f"time,{heading}\n{at},{other}\n")
    assert "different rows" in trio(*amend, expect=None).stderr
    two.write_text(f"time,{heading}\n{at},{same}\n")
    assert "Added 2 rows" in trio(*amend).stdout


def test_a_row_just_past_a_fast_file_is_another_report(trio: Cluster, tmp_path: Path) -> None:
    at = time.time_ns() - SECOND
    (tmp_path / "a.csv").write_text("time,v\n" + "".join(f"{at + n * 100},1\n" for n in range(10)))
    (tmp_path / "b.csv").write_text(f"time,v\n{at + 1000},1\n")
    files = "import", tmp_path / "a.csv", tmp_path / "b.csv", "--sensor", "fast"
    assert "Added 11 rows" in trio(*files, "--amend", "live").stdout
    trio(*files, "--dataset", "event")
    assert len(rows(trio, "range", f"@{at - 1}", "now", "--dataset", "event")) == 11
