"""What a file does not settle is said before an archive takes it, and refused by an amendment."""

import datetime
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pandas
import pytest
from clocks import DAY, Clock
from harness import Cluster
from pmu import RATE
from python_package import freezeframe as ff
from scripted_pmu import Pmu, config, data
from usage import MS, SECOND, archived, import_text, nanos, record, rows, write

START = 1_600_000_000 * SECOND


def logged(cluster: Cluster) -> list[Any]:
    return rows(cluster, "late")


def comtrade(folder: Path, date: str) -> Path:
    (folder / "relay.dat").write_text("1,0,5\n2,10000,6\n")
    (file := folder / "relay.cfg").write_text(
        f"st,dev,1999\n1,1A,0D\n1,v,,,,1,0,0,-999,999,1,1,P\n60\n1\n100,2\n{date},08:00:00.000000\n"
        f"{date},08:00:00.000000\nASCII\n1\n")
    return file


def test_an_amendment_asks_for_the_zone_before_it_changes_anything(trio: Cluster) -> None:
    (dated := trio.dir / "dated.csv").write_text("time,v\n2021-04-23 08:00:00,1\n")
    (counted := trio.dir / "counted.csv").write_text("time,v\n0,1\n")
    runs: list[list[object]] = [
        [dated], [comtrade(trio.dir, "23/04/2021")],
        [counted, "--start", "2021-04-23 08:00", "--time-unit", "s"]]
    for run in runs:
        assert "give --tz" in trio("import", *run, "--amend", "live", expect=1).stderr
    assert not logged(trio) and not trio.json("sensors", "--json")["sensors"]
    for run in runs:
        trio("import", *run, "--amend", "live", "--tz=-06:00")
    assert {row["time"][:19] for row in logged(trio)} == {"2021-04-23T14:00:00"}
    trio("import", counted, "--start", "2021-04-23T09:00Z", "--time-unit", "s", "--amend", "live")


def test_an_archive_says_what_it_assumes(trio: Cluster) -> None:
    done = trio("import", comtrade(trio.dir, "04/03/2021"), "--dataset", "event")
    for said in done.stderr, done.stdout:
        assert "as UTC (--tz" in said and "as 2021-03-04" in said
    assert "dataset drop event" in done.stderr
    done = trio("import", comtrade(trio.dir, "04/03/2021"), "--dataset", "told", "--tz", "UTC",
                "--date-order", "mdy")
    assert "Assuming" not in done.stderr
    assert archived(trio, "told")[0]["time"].startswith("2021-04-03")


def test_an_amendment_asks_which_day_it_is_if_either_could_have_a_gap(
        trio: Cluster, tmp_path: Path) -> None:
    # To a clock that is a year ahead, the dataset has lived through a day that reads both ways.
    today = datetime.datetime.now(datetime.UTC).date()
    other = next(day for n in range(2, 60)
                 if (day := today + datetime.timedelta(n)).day <= 12 and day.day != day.month)
    file = comtrade(trio.dir, other.strftime("%m/%d/%Y"))
    refusal = trio.run("import", file, "--amend", "live", "--tz", "UTC", expect=1,
                       env=Clock(tmp_path, 400 * DAY).env)
    assert "--date-order" in refusal.stderr and not logged(trio)
    trio("import", comtrade(trio.dir, "04/03/2021"), "--amend", "live", "--tz", "UTC")


@pytest.mark.parametrize("sensors, files", [("kV", ""), ("", "kV")])
def test_an_amendment_asks_before_it_takes_one_unit_for_another(trio: Cluster, sensors: str,
                                                                files: str) -> None:
    write(trio, record("bus", 230, units={"v": sensors} if sensors else {}))
    table = f"time,v\n,{files}\n{time.time_ns() - SECOND},229\n"
    assert "--same-units" in import_text(trio, "bus.csv", table, "--amend", "live", expect=1).stderr
    assert not logged(trio)
    import_text(trio, "bus.csv", table, "--amend", "live", "--same-units")
    assert len(logged(trio)) == 1


def test_an_amendment_asks_before_it_reads_frames_by_a_configuration_in_doubt(
        trio: Cluster) -> None:
    first = (int(time.time()) - 600) * RATE
    capture = config(Pmu()) + b"".join(data(first + n, (0, 1)) for n in (0, 1, 300 * RATE))
    refusal = import_text(trio, "capture.bin", capture, "--amend", "live", expect=1)
    assert "--same-config" in refusal.stderr and not logged(trio)
    import_text(trio, "capture.bin", capture, "--amend", "live", "--same-config")
    assert len(logged(trio)) == 3


def test_no_guess_of_a_rate_makes_gaps_unseen(trio: Cluster) -> None:
    def load(dataset: str, *files: Iterable[int], options: tuple[str, ...] = ()) -> str:
        paths = [trio.dir / f"{dataset}-{n}.csv" for n in range(len(files))]
        for path, times in zip(paths, files):
            path.write_text("time,v\n" + "".join(f"{START + at * MS},1\n" for at in times))
        return str(trio("import", *paths, "--sensor", "log", "--dataset", dataset, *options).stderr)

    def gaps(dataset: str) -> list[Any]:
        return rows(trio, "gaps", f"@{START}", f"@{START + 900 * SECOND}", "--dataset", dataset)

    fast, slow = range(0, 2000, 20), range(2000, 30_000, 1000)
    assert "--rate" in load("slower", [*fast, *slow]) and not gaps("slower")
    assert "--rate" in load("two", fast, slow) and not gaps("two")
    load("events", [0, 15, 400, 9000, 60_000])
    assert not gaps("events")
    assert "no rate" in load("ragged", [n * n for n in range(30)])
    assert "Assuming" not in load("even", fast) and not gaps("even")
    broken = [*fast[:50], *fast[60:]]
    assert "50 a second" in load("broken", broken)
    assert [nanos(gap["from"]) for gap in gaps("broken")] == [START + 980 * MS]
    assert "Assuming" not in load("told", broken, options=("--rate", "0")) and not gaps("told")


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("parsed", [True, False])
def test_a_table_warns_of_its_zone_before_it_is_written(trio: Cluster, parsed: bool) -> None:
    times = ["2020-01-01 12:00:00"]
    frame = pandas.DataFrame({"time": pandas.to_datetime(times) if parsed else times, "v": [1.0]})
    with ff.connect(trio.file) as store:
        with pytest.raises(UserWarning, match="name no zone"):
            store.import_table(frame, dataset="event")
        assert store.import_table(frame, dataset="event", tz="+01:00", rate=5) == 1
    assert archived(trio, "event")[0]["time"].startswith("2020-01-01T11:00")
    assert trio.json("sensors", "--dataset", "event", "--json")["sensors"][0]["rate"] == 5


def test_a_stores_zone_is_not_guessed_to_be_a_tables(trio: Cluster) -> None:
    frame = pandas.DataFrame({"Time (UTC)": pandas.to_datetime(["2021-07-03 08:30"]), "v": [1.0]})
    with ff.connect(trio.file, tz="Europe/Oslo") as store:
        with pytest.raises(ff.Invalid, match="give tz='UTC' or tz='Europe/Oslo'"):
            store.import_table(frame, dataset="event", time="Time (UTC)")
        store.import_table(frame, dataset="event", time="Time (UTC)", tz="UTC")
    assert [row["time"][:16] for row in archived(trio, "event")] == ["2021-07-03T08:30"]
    with ff.connect(trio.file, tz="Etc/UTC") as store, pytest.warns(match="name no zone"):
        assert store.import_table(frame, dataset="same", time="Time (UTC)") == 1
