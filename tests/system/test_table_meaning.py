"""What a table does not state: which columns are angles, and when a row is missing."""

import io
import re
import warnings
from typing import Any

import pandas
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site
from usage import MS, SECOND, archived, import_text, nanos, now, record, rows, write

START = 1_700_000_000 * SECOND


def test_an_angle_is_known_however_its_heading_spells_degrees(trio: Cluster) -> None:
    headings = ["a [º]", "b (deg.)", "c angle °", "dAngleDeg", "angle in degrees of e", "phi/deg",
                "f_phase_deg", "g [˚]"]
    (path := trio.dir / "a.csv").write_text(f"time,{','.join(headings)},Winkel [Grad]\n" + "".join(
        f"{START + n * SECOND}{f',{value}' * 9}\n" for n, value in enumerate([178, -176])))
    taken, unknown = trio.json("import", path, "--dataset", "a", "--json")["notes"]
    assert all(heading in taken for heading in headings) and "Winkel" not in taken
    assert "Winkel" in unknown and "--angle" in unknown
    means = [each["mean"] for each in rows(trio, "summary", "@1", "now", "--dataset", "a")]
    assert means[:-1] == pytest.approx([-179] * len(headings))


def test_other_quantities_are_not_taken_for_angles(trio: Cluster) -> None:
    headings = ["θ oil °C", "angle rate deg/s", "rotor_angle_rad_per_s", "angle_mRad",
                "AngleMilliRad", "angle in deg/s"]
    (path := trio.dir / "a.csv").write_text(f"time,{','.join(headings)}\n" + "".join(
        f"{START + n * SECOND}{f',{value}' * 6}\n" for n, value in enumerate([178, -176])))
    trio("import", path, "--dataset", "a")
    assert {each["mean"] for each in rows(trio, "summary", "@1", "now", "--dataset", "a")} == {1}


def means(cluster: Cluster, *arguments: object) -> list[float]:
    return [round(each["mean"], 6) for each in rows(cluster, "summary", "@1", *arguments)]


def test_a_flag_settles_angles_and_a_stored_channel_can_be_put_right(trio: Cluster) -> None:
    text = f"time,delta,oil [deg]\n{START},178,20\n{START + SECOND},-176,220\n"
    said = import_text(trio, "a.csv", text, "--dataset", "guessed").stdout
    assert re.search("taken for angles.*'oil", said) and re.search("wrap as angles.*'delta'", said)
    settings = "--angle", "delta=deg", "--angle", "oil*=none"
    assert "angles" not in import_text(trio, "a.csv", text, "--dataset", "told", *settings).stdout
    assert means(trio, "now", "--dataset", "told") == [-179, 120]
    frame = pandas.read_csv(io.StringIO(text))
    ff.connect(trio.file).import_table(frame, dataset="frame",
                                       angles={"delta": "deg", "oil [deg]": "none"})
    assert means(trio, "now", "--dataset", "frame") == [-179, 120]

    before = means(trio, "now", "--dataset", "guessed")
    trio("sensors", "a", "--dataset", "guessed", "--angle", "nothing=deg", expect=1)
    assert "--current-names" in trio("sensors", "a", "--dataset", "guessed", *settings).stderr
    assert means(trio, "now", "--dataset", "guessed") == before != [-179, 120]
    assert "--current-names" in trio("summary", "@1", "now", "--dataset", "guessed").stderr
    assert means(trio, "now", "--dataset", "guessed", "--current-names") == [-179, 120]


def test_a_live_channel_becomes_an_angle_and_stays_one(trio: Cluster) -> None:
    write(trio, record("bay", 178.5), record("bay", -176.5))
    earlier = now()
    assert means(trio, earlier) == [1]
    trio("sensors", "bay", "--angle", "v=deg")
    trio("sensors", "bay", "--add", "v", "--tag", "site=north")
    assert means(trio, "now") == [-179]
    assert means(trio, "now", "--alias", "w=v", "--channels", "w") == [-179]
    assert means(trio, earlier) == [1]
    assert trio.json("sensors", "bay", "--json")["sensors"][0]["channels"][0]["unit"] == "deg"
    with pytest.warns(ff.DataWarning, match="had a later `sensors --angle`"):
        ff.connect(trio.file).summary(1, earlier)
    assert Site(trio).headers("summary", t0="@1", t1=earlier)[
        "Freezeframe-Sensors-With-Later-Angles"] == "1"
    trio("sensors", "bay", "--angle", "v=none")
    assert means(trio, "now") == [1]


def test_a_dead_pmu_hides_no_other_pmus_dip(trio: Cluster) -> None:
    text = "time,East:STAT,East:Frequency,West:STAT,West:Frequency\n" + "".join(
        f"{START + 20 * MS * n},32768,0,0,{59.2 if 2 <= n < 4 else 60.0}\n" for n in range(6))
    import_text(trio, "a.csv", text, "--dataset", "text")
    with pytest.warns(UserWarning):
        ff.connect(trio.file).import_table(pandas.read_csv(io.StringIO(text)), dataset="frame",
                                           sensor="a")
    for name in "text", "frame":
        events = rows(trio, "events", "@1", "now", "--dataset", name, "--where", "*Freq* < 59.5")
        assert [each["sensor"] for each in events] == ["a/West"] * 2

    import_text(trio, "a.csv", text, "--dataset", "open", "--keep-open", "--stat-covers", "row")
    assert "--stat-covers" in import_text(trio, "a.csv", text, "--dataset", "open", expect=1).stderr


def test_fractions_without_leading_zeros_are_refused_until_a_flag_reads_them(trio: Cluster) -> None:
    text = "time,v\n" + "".join(f"2023-11-14T22:13:20.{ms}Z,1\n" for ms in range(0, 200, 20))
    refusal = import_text(trio, "a.csv", text, "--dataset", "a", expect=1).stderr
    assert "--fraction-digits" in refusal
    with pytest.raises(ff.Invalid, match="leading zeros"):
        ff.connect(trio.file).import_table(pandas.read_csv(io.StringIO(text)), dataset="a")
    import_text(trio, "a.csv", text, "--dataset", "a", "--fraction-digits", 3)
    assert [nanos(each["time"]) for each in archived(trio, "a")] == [
        START + ms * MS for ms in range(0, 200, 20)]


@pytest.mark.parametrize("rates, lost", [([50, 10], 1), ([10, 50, 25], 1), ([400], 1), ([600], 1),
                                         ([800], 3), ([960], 3),
                                         ([400, 600], 1), ([600, 400], 1), ([300, 400, 300], 1)])
def test_gaps_are_just_where_rows_are_missing(trio: Cluster, rates: list[int], lost: int) -> None:
    times, gaps, start = [], [], START
    for rate in rates:
        part = [start + round(n * 1000 / rate) * MS for n in range(401)]
        start = part.pop()
        times += part[:200] + part[200 + lost:]
        gaps.append((part[199], part[200 + lost]))
    (path := trio.dir / "a.csv").write_text("time,v\n" + "".join(f"{each},1\n" for each in times))
    trio("import", path, "--dataset", "a")
    assert [(nanos(each["from"]), nanos(each["to"]))
            for each in rows(trio, "gaps", "@1", "now", "--dataset", "a")] == gaps


def test_single_losses_at_a_thousand_a_second_are_not_taken_for_rounding(trio: Cluster) -> None:
    lost = [20 + 5 * n * n for n in range(1, 14)]
    (path := trio.dir / "a.csv").write_text(
        "time,v\n" + "".join(f"{START + n * MS},1\n" for n in range(1000) if n not in lost))
    trio("import", path, "--dataset", "a")
    assert [nanos(each["from"]) for each in rows(trio, "gaps", "@1", "now", "--dataset", "a")] == [
        START + (n - 1) * MS for n in lost]


@pytest.mark.parametrize("form", [int, hex])
def test_a_frame_means_what_its_csv_file_does(trio: Cluster, form: Any) -> None:
    table = pandas.DataFrame({
        "time": [START + 20 * MS * n for n in range(5)], "angle_deg": [179., -179, 179, -179, 0],
        "V (A)": [230., 230, 230, 230, 4e9], "V (B)": 230., "I [kA]": 1.5, "angle": 0.5,
        "STAT": [*map(form, [0, 0, 0, 0, 0x8000])]})
    table.to_csv(path := trio.dir / "a.csv", index=False)
    trio("import", path, "--dataset", "text")
    with pytest.warns(UserWarning, match="angles") as warned:
        ff.connect(trio.file).import_table(table, dataset="frame", sensor="a")
    assert any(re.search("no known unit.*'angle'", str(each.message)) for each in warned)
    text, frame = (rows(trio, "summary", "@1", f"@{START + SECOND}", "--dataset", name)
                   for name in ("text", "frame"))
    assert frame[:5] == text[:5] and frame[1]["mean"] == 230


@pytest.mark.parametrize("heading", ["Time (GMT/BST)", "Local time (not UTC)", "time_gmt_bst",
                                     "Time (UTC+0/UTC+1)"])
def test_a_heading_with_two_zones_settles_none(trio: Cluster, heading: str) -> None:
    (path := trio.dir / "a.csv").write_text(f"{heading},v\n2021-07-14 10:00:00,1\n")
    assert "--tz" in trio("import", path, "--dataset", "a", expect=None).stderr
    trio("import", path, "--dataset", "a", "--tz", "Europe/London")
    assert "T09:00" in rows(trio, "range", "@1", "now", "--dataset", "a")[0]["time"]


def test_a_word_in_capitals_is_no_second_zone(trio: Cluster) -> None:
    (path := trio.dir / "a.csv").write_text("EVT_TIME_UTC,v\n2021-07-14 10:00:00,1\n")
    trio("import", path, "--dataset", "a", "--tz", "Europe/London")
    assert "T10:00" in rows(trio, "range", "@1", "now", "--dataset", "a")[0]["time"]


def test_many_losses_do_not_hide_that_times_are_rounded(trio: Cluster) -> None:
    places = [40 * n + n * n % 17 for n in range(1, 28)]
    (path := trio.dir / "a.csv").write_text("time,v\n" + "".join(
        f"{START + round(n * 1000 / 960) * MS},1\n" for n in range(1200)
        if not any(0 <= n - place < 3 for place in places)))
    trio("import", path, "--dataset", "a")
    assert len(rows(trio, "gaps", "@1", "now", "--dataset", "a")) == len(places)


def test_an_answer_that_pandas_has_saved_keeps_its_bad_rows(trio: Cluster) -> None:
    write(trio, record("bay", 230.5), record("bay", 0.5, flags=["bad_data"]))
    span = "@1", now()
    printed = trio("range", *span, "--format", "csv", "--wait", "60s").stdout
    store = ff.connect(trio.file)
    frame = store.range(*span).to_pandas()
    import_text(trio, "a.csv", frame.to_csv(index=False), "--dataset", "a", "--time", "time")
    for name, table in (("b", pandas.read_csv(io.StringIO(printed))),
                        ("c", frame.drop(columns="stamp")),
                        ("other", frame.drop(columns="stamp").assign(sensor="unknown"))):
        with warnings.catch_warnings(action="ignore"):
            store.import_table(table, dataset=name)
    assert [rows(trio, "summary", *span, "--dataset", name, "--channels", "v")[0]["min"]
            for name in ("a", "b", "c", "other")] == [230.5, 230.5, 230.5, 0.5]


def test_an_answer_takes_no_facts_from_another_archives_sensor(trio: Cluster) -> None:
    def facts_when_imported(source: str, copy: str) -> str:
        printed = trio("range", "@1", "now", "--dataset", source, "--format", "csv").stdout
        import_text(trio, "a.csv", printed, "--dataset", copy)
        return str(trio("sensors", "--dataset", copy, "--json").stdout)

    its_facts = r'"east"|"primary":123\b'
    start = "14/11/2023,22:13:20.000000\n"
    (trio.dir / "event.dat").write_text("1,0,7\n2,1000,8\n")
    for station, ratio in ("east", 123), ("west", 2000):
        import_text(trio, "event.cfg",
                    f"{station},D,1999\n1,1A,0D\n1,IA,A,,A,1,0,0,-9,9,{ratio},1,S\n"
                    f"50\n1\n1000,2\n{start}{start}ASCII\n1\n", "--dataset", station, "--tz", "UTC")
        if station == "east":
            assert re.search(its_facts, facts_when_imported("east", "first"))
    assert not re.search(its_facts, facts_when_imported("west", "second"))


def test_channels_that_differ_only_in_their_units_come_back(trio: Cluster) -> None:
    import_text(trio, "a.csv", f"time,V [kV],V [pu]\n{START},100,1\n", "--dataset", "a")
    store = ff.connect(trio.file)
    store.import_table(store.range("@1", now(), dataset="a").to_pandas(), dataset="b")
    assert archived(trio, "b") == archived(trio, "a") != []


def test_a_sensors_comtrade_copy_does_not_hide_its_facts(trio: Cluster) -> None:
    trio("sensors", "bay", "--add", "v:float32", "--tag", "site=north")
    write(trio, record("bay", 230.5))
    span = "@1", now(), "--wait", "60s"
    trio("export", *span, "--out", trio.dir / "out")
    trio("import", *(trio.dir / "out").glob("*.cfg"), "--dataset", "event")
    import_text(trio, "a.csv", trio("range", *span, "--format", "csv").stdout, "--dataset", "copy")
    [copy] = trio.json("sensors", "--dataset", "copy", "--json")["sensors"]
    assert (copy["tags"], copy["channels"][0]["type"]) == ({"site": "north"}, "float32")
