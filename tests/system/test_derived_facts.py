"""A derived value is right or is NaN, and keeps what its inputs knew."""

import json
import math
import time
from pathlib import Path

import pytest
from harness import Cluster, eventually
from python_package import freezeframe
from test_channel_quality import rows
from usage import EXPIRED, SECOND, Script, digests, import_text, nanos, place, save, write

ALL = "@1", "now", "--wait", "60s"


def import_record(cluster: Cluster, folder: Path, rates: list[tuple[int, int]]) -> None:
    """A wave of 1,000 A at 50 Hz, on the secondary side, in runs of a rate and a count."""
    times = [0.0]
    for rate, count in rates:
        times += [times[-1] + (n + 1) / rate for n in range(count - len(times))]
    start = "14/11/2023,22:13:20.000000\n"
    (folder / "r.dat").write_text("".join(
        f"{n + 1},{round(time * 1e6)},{round(14142.1 * math.cos(100 * math.pi * time))}\n"
        for n, time in enumerate(times)))
    (folder / "r.cfg").write_text(
        f"S,D,1999\n1,1A,0D\n1,IA,A,,A,0.1,0,0,-32767,32767,2000,5,S\n50\n{len(rates)}\n"
        + "".join(f"{rate},{count}\n" for rate, count in rates) + f"{start}{start}ASCII\n1\n")
    cluster("import", folder / "r.cfg", "--dataset", "event", "--tz", "UTC")


def test_a_cycle_of_samples_at_another_rate_is_nan(trio: Cluster, tmp_path: Path) -> None:
    import_record(trio, tmp_path, [(1200, 240), (1000, 440)])
    found = [each["values"] for each in rows(trio, "range", *ALL, "--dataset", "event", "--derive",
                                             "R = rms(IA)", "--derive", "P = abs(phasor(IA))")]
    numbers = [each[name] for each in found for name in "RP" if each[name] != "NaN"]
    assert len(numbers) > 300
    assert numbers == pytest.approx([1000] * len(numbers), rel=0.005)


def test_a_derived_secondary_value_is_exported_as_one(trio: Cluster, tmp_path: Path) -> None:
    import_record(trio, tmp_path, [(1000, 60)])
    trio("export", *ALL, "--dataset", "event", "--derive", "R = rms(IA)", "--derive", "T = IA * 2",
         "--out", tmp_path / "out")
    lines = [line.split(",") for line in (tmp_path / "out/r.cfg").read_text().splitlines()[3:5]]
    assert [(each[4], *each[-3:]) for each in lines] == [("A", "2000", "5", "S"),
                                                         ("NONE", "1", "1", "S")]


def test_a_summary_with_derived_channels_has_exact_integers(trio: Cluster) -> None:
    trio("write", input=json.dumps({"sensor": "meter", "values": {"n": 2**63 - 1, "v": 1},
                                    "types": {"n": "int64"}}))
    assert rows(trio, "summary", *ALL, "--derive", "w = v")[0]["max"] == 2**63 - 1


def test_a_rank_compares_integers_exactly(trio: Cluster) -> None:
    trio("write", input="\n".join(
        json.dumps({"sensor": f"meter-{more}", "values": {"n": 2**60 + more},
                    "types": {"n": "int64"}}) for more in (1, 2, 4)))
    ranked = rows(trio, "events", *ALL, "--rank", "--where", f"n > {2**60 + 1}")
    assert [(each["sensor"], each["deviation"]) for each in ranked] == [("meter-4", 3),
                                                                        ("meter-2", 1)]


@pytest.mark.parametrize("more", [("--derive", "ka = amps / 1000"), ("--where", "abs(amps) < 0")])
def test_a_derivation_changes_no_event_of_a_stored_channel(trio: Cluster,
                                                           more: tuple[str, str]) -> None:
    def report(amps: int, closed: bool, *flags: str) -> str:
        line = {"sensor": "bay", "values": {"amps": amps, "closed": closed}, "flags": flags}
        return str(write(trio, line)[0]["stamp"])

    report(3000, True)
    report(0, False, "bad_data")
    time.sleep(1.1)
    span = report(0, False, "bad_data"), report(3000, False), "--wait", "60s"
    conditions = "--where", "amps > 2000", "--where", "closed > 0"
    plain = rows(trio, "events", *span, *conditions)
    assert [each["channel"] for each in plain] == ["closed"]
    assert rows(trio, "events", *span, *more, *conditions) == plain
    if more[0] == "--derive":
        assert [each["channel"] for each in rows(trio, "events", *span, *more)] == ["closed"]


@pytest.mark.parametrize("angles, mean", [((179, -179), 180), ((0, 0, 170), 9.706)])
def test_a_scaled_angle_has_a_circular_mean(trio: Cluster, angles: tuple[int, ...],
                                            mean: float) -> None:
    with freezeframe.connect(trio.file).writer() as writer:
        writer.declare("pmu", {"a": "int16"}, units={"a": "deg"}, scales={"a": 0.01})
        writer.append_many("pmu", {"a": [100 * angle for angle in angles]})
    assert abs(rows(trio, "summary", *ALL)[0]["mean"]) == pytest.approx(mean, abs=0.001)


def test_a_summary_on_a_grid_uses_the_rollups(trio: Cluster) -> None:
    second = nanos(save(trio, "relay", 7.5)) // SECOND
    span = f"@{(second - 1) * SECOND}", f"@{(second + 1) * SECOND}"
    trio("dataset", "set", "live", "--rollup", "10ms", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, span[1]) == [EXPIRED] * 3)
    assert [each["max"] for each in rows(trio, "summary", *span, "--every", "1s")] == [7.5]


def test_expressions_with_too_much_work_are_refused(trio: Cluster) -> None:
    trio("sensors", "unit", "--add", "v", "--rate", 4000)
    many = [f"--derive=x{n} = " + "+".join(["rms(v,1)"] * 80) for n in range(30)]
    refusal = trio("at", save(trio, "unit", 1), "--wait", "60s", *many, expect=2)
    assert "too much work" in refusal.stderr


def test_many_means_look_back_no_further_than_one(trio: Cluster) -> None:
    trio("sensors", "unit", "--add", "v", "--rate", 100)
    at = nanos(save(trio, "unit", 1))
    trio("hold", "add", f"@{at - 2 * SECOND}", f"@{at}", "--why", "a trip")
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, f"@{at - 3 * SECOND}") == [EXPIRED] * 3)
    many = "x = " + "+".join(["rms(v,1)"] * 9)
    assert len(rows(trio, "range", f"@{at - 1}", f"@{at}", "--derive", many)) == 1


def test_of_pairs_the_records_of_a_leap_second(trio: Cluster, tmp_path: Path) -> None:
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text("time,v\n" + "".join(
            f"2016-12-31T23:59:{n / 10:.1f}Z,{n}\n" for n in range(590, 610)
        ) + "2017-01-01T00:00:00.0Z,610\n")
    trio("import", *tmp_path.glob("*.csv"), "--dataset", "event")
    found = rows(trio, "range", *ALL, "--dataset", "event", "--derive", 'd = v - of("b", v)')
    assert [each["values"]["d"] for each in found] == [0] * 42


def test_times_that_jitter_still_give_a_mean(trio: Cluster) -> None:
    text = "".join(f"{1700 * 10**12 + 1000 * n + n * n * 37 % 200},5\n" for n in range(200))
    import_text(trio, "unit.csv", "time,v\n" + text, "--dataset", "event", "--rate", 1000)
    cells = rows(trio, "summary", *ALL, "--dataset", "event", "--derive", "r = rms(v, 50)")
    assert cells[1]["count"] == 181


def test_a_picture_with_both_inputs_keeps_its_value_past_their_retention(trio: Cluster) -> None:
    save(trio, "tap", 7)
    last = save(trio, "meter", 7)
    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    eventually(lambda: digests(trio, last) == [EXPIRED] * 3)
    trio("dataset", "set", "live", "--retention", "forever")
    [meter] = trio.json("at", "now", "--sensors", "meter", "--derive", 'x = v * of("tap", v)',
                        "--json", "--wait", "60s")["records"]
    assert meter["values"]["x"] == 49


def test_a_held_picture_keeps_its_value_or_is_refused(trio: Cluster) -> None:
    script = Script(trio)
    for sensor in "tap", "meter":
        last = script.save(sensor, 7)
    trio("at", f"@{nanos(last) + SECOND // 2}", "--wait", "60s")  # Past what a hold also keeps.
    held = script.save("tap", 8)
    trio("hold", "add", held, held, "--why", "a fault")
    read = "at", held, "--sensors", "meter", "--json", "--wait", "60s", "--derive"
    assert trio.json(*read, 'x = v * of("tap", v)')["records"][0]["values"]["x"] == 49
    trio("dataset", "set", "live", "--retention", f"{(nanos(held) - nanos(last)) // SECOND + 2}s",
         "--yes")
    eventually(lambda: digests(trio, f"@{nanos(held) + SECOND}") == [EXPIRED] * 3)
    assert "'meter'" in trio(*read, 'x = v * of("tap", v)', expect=4).stderr
    assert trio.json(*read, 'x = v * of("meter", v)')["records"][0]["values"]["x"] == 49


def test_the_late_view_has_the_late_records_of_a_named_sensor(cluster: Cluster) -> None:
    for group, name in enumerate("ab"):
        place(cluster, name, group)
    then = nanos(save(cluster, "b", 0)) + 1
    span = f"@{then}", save(cluster, "a", 0)
    cluster("at", f"@{nanos(span[1]) + SECOND}", "--wait", "60s")
    cluster("write", input=json.dumps({"sensor": "b", "time": span[0], "values": {"v": 1}}),
            expect=9)
    read = *span, "--with-late", "--sensors", "a", "--json", "--wait", "60s"
    assert cluster.json("range", *read, "--derive", 'x = of("b", v)')["values"]["x"] == 1
    assert cluster.json("events", *read, "--where", 'of("b", v) > 0')["stamp"] == span[1]
    assert len(freezeframe.connect(cluster.file).events(
        *span, sensors="a", where='of("b", v) > 0', with_late=True, wait="60s")) == 1


def test_of_a_slower_sensor_lasts_for_its_whole_period(trio: Cluster) -> None:
    start = 1_700_000_000 * SECOND
    fast = "".join(f"{start + n * SECOND // 1000},0\n" for n in range(5000))
    slow = "".join(f"{start + n * SECOND},{n}\n" for n in (0, 1, 2, 4))
    import_text(trio, "fast.csv", "time,v\n" + fast, "--dataset", "a", "--keep-open")
    import_text(trio, "slow.csv", "time,v\n" + slow, "--dataset", "a", "--rate", 1)
    found = rows(trio, "range", *ALL, "--dataset", "a", "--sensors", "fast", "--derive",
                 'x = of("slow", v)')
    assert [each["values"]["x"] for each in found] == [
        value for value in (0, 1, 2, "NaN", 4) for _ in range(1000)]


def test_a_function_of_an_angle_goes_by_its_unit(trio: Cluster) -> None:
    import_text(trio, "a.csv", "time,a,b\ns,deg,rad\n1700000000,30,0.5\n", "--dataset", "a")
    for expression, value in [("deg(angle(polar(2, a)))", 30), ("sin(a)", 0.5), ("deg(a)", 30),
                              ("cos(a + a)", 0.5), ("sin(a * pi / 180)", 0.5),
                              ("angle(polar(2, b))", 0.5)]:
        [row] = rows(trio, "range", *ALL, "--dataset", "a", "--derive", f"x = {expression}")
        assert row["values"]["x"] == pytest.approx(value), expression
