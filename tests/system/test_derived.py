"""Derived channels, against closed forms and NumPy."""

import json
from typing import Any

import numpy as np
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site
from substation import breaker, goose, sample, sampled, write_capture
from usage import SECOND, import_text, nanos, now, picture, rows, save, write

START = 1_699_264_350 * SECOND
STEP = SECOND // 4000
NUMBERS = np.arange(3600, 4400)
FAULT, LOST, BAD = 4000, 4200, 4300
SPAN = ("@1", f"@{START + 2 * SECOND}", "--dataset", "bay")


def at(number: int) -> str:
    return f"@{START + number * STEP}"


def waves(shift: float) -> Any:
    """400 A lag 76 kV by 0.3 rad. The fault adds 3 kA to phase A, with an offset and a harmonic."""
    angle = 2 * np.pi * NUMBERS / 80 + shift
    phases = angle - 2 * np.pi / 3 * np.array([[0], [1], [2], [0]])
    amps = 400 * 2**0.5 * np.cos(phases - 0.3)
    amps[0] += (NUMBERS >= FAULT) * (3000 * 2**0.5 * np.cos(angle) + 500 + 200 * np.cos(3 * angle))
    return np.rint(np.vstack([amps * 1000, 76e5 * 2**0.5 * np.cos(phases)])).astype(int)


@pytest.fixture
def bay(trio: Cluster) -> Cluster:
    """The unit "far" lags "MU" by 0.2 rad, loses a sample, and has one whose Ib is bad."""
    packets = [(START, goose(START, 1, breaker(True)))]
    for name, shift in (("MU", 0), ("far", -0.2)):
        packets += [(START + n * STEP, sampled(sample(n % 4000, name, values=values,
                                                      quality=(name, n) == ("far", BAD))))
                    for n, values in zip(NUMBERS.tolist(), waves(shift).T.tolist())
                    if (name, n) != ("far", LOST)]
    trio("import", write_capture(trio.dir / "bay.pcap", sorted(packets)), "--dataset", "bay")
    return trio


def table(cluster: Cluster, sensor: str, **derive: str) -> Any:
    return ff.connect(cluster.file).range(*SPAN[:2], dataset="bay", sensors=sensor,
                                          derive=derive).to_pandas()


def test_values_are_those_of_numpy_and_of_the_closed_forms(bay: Cluster) -> None:
    found = table(bay, "MU", rms="rms(Ia)", P="phasor(Ia)", dc="mean(Ia)",
                  zero="abs(zero(Ia, Ib, Ic))",
                  one="abs(positive(Ia, Ib, Ic))", two="abs(negative(P, Ib, Ic))",
                  S="power(Va, Vb, Vc, Ia, Ib, Ic)", W="real(S)", var="imag(S)",
                  unit="pu(rms(Va), 76e3)",
                  lead='angle(Va, of("far", phasor(Va)))',
                  sums="-2^2 + 3 * (1 - 5) / 2 - max(1, 2, 3)",
                  trip='of("P1CTRL/LLN0$GO$Trip", value1) and not trigger')
    cycles = np.lib.stride_tricks.sliding_window_view(waves(0)[0] / 1000, 80)
    phasors = np.fft.fft(cycles)[:, 1] * 2**0.5 / 80 * np.exp(-2j * np.pi * NUMBERS[:-79] / 80)
    assert found["rms"][:79].isna().all()
    assert np.allclose(found["rms"][79:], np.sqrt((cycles**2).mean(axis=1)), 1e-12, 0)
    assert np.allclose((found["P.mag"] * np.exp(1j * found["P.angle"]))[79:], phasors, 1e-12, 0)
    healthy = {"zero": 0, "one": 400, "two": 0, "W": 3 * 76e3 * 400 * np.cos(0.3),
               "var": 3 * 76e3 * 400 * np.sin(0.3), "unit": 1, "lead": 0.2, "sums": -13, "trip": 1}
    for row, expected in ((200, healthy), (700, {"zero": 1000, "two": 1000, "dc": 500})):
        assert {name: found[name][row] for name in expected} == pytest.approx(expected, 1e-6, 1e-4)


def test_a_lost_or_bad_sample_makes_just_its_cycles_missing(bay: Cluster) -> None:
    found = table(bay, "far", a="rms(Ia)", b="rms(Ib)", either="Ib > 1e9 or Ia < 1e9",
                  never="1 / (Ia - Ia)")
    numbers = NUMBERS[NUMBERS != LOST]
    short = {*range(3600, 3679), *range(LOST + 1, LOST + 80)}
    assert set(numbers[found["a"].isna()]) == short
    assert set(numbers[found["b"].isna()]) == short | set(range(BAD, BAD + 80))
    assert (found["either"] == 1).all() and found["never"].isna().all()
    assert set(NUMBERS[table(bay, "MU", other='of("far", Ib)')["other"].isna()]) == {LOST, BAD}


def test_every_read_gives_the_same_wherever_it_starts(bay: Cluster) -> None:
    derive = ("--derive", "I = rms(Ia)", "--channels", "I", "--sensors", "MU")
    records = rows(bay, "range", *SPAN, *derive)
    assert (list(records[0]["values"]), records[0]["units"]) == (["I"], {"I": "A"})
    values = [each["values"]["I"] for each in records]
    part = (at(4010), at(4020), *SPAN[2:], *derive)
    assert rows(bay, "range", *part) == records[411:421]
    [cell] = rows(bay, "summary", *part)
    assert (cell["count"], cell["max"]) == (10, max(values[411:421]))
    for number, row in ((4020, 420), (9000, -1)):
        assert picture(bay, at(number), *SPAN[2:], *derive[:4])[0]["values"] == {"I": values[row]}
    [watched] = rows(bay, "watch", "--rate", 50, "--from", at(4010), "--count", 1, *SPAN[2:],
                     *derive)
    [record] = watched["records"]
    assert record["values"]["I"] == values[(nanos(record["stamp"]) - START) // STEP - 3600]
    served = Site(bay).get("range", t0=at(4010), t1=at(4020), dataset="bay", sensors="MU",
                           channels="I", derive=derive[1])
    assert list(map(json.loads, served.splitlines())) == records[411:421]
    bay("export", *part, "--bundle", bay.dir / "bundle")
    assert repr(values[420]) in (bay.dir / "bundle/records.csv").read_text()
    bay("verify", "--bundle", bay.dir / "bundle")


def test_conditions_are_expressions(bay: Cluster) -> None:
    def events(*conditions: str, start: str = "@1") -> list[tuple[str, int, bool]]:
        where = [word for each in conditions for word in ("--where", each)]
        return [(each["channel"], (nanos(each["stamp"]) - START) // STEP, each["begins"])
                for each in rows(bay, "events", start, *SPAN[1:], "--sensors", "[MP]*", *where)]

    first = NUMBERS[table(bay, "MU", I="rms(Ia)")["I"] > 2000][0]
    both = "rms(Ia) > 2000 and rms(Ib) < 500"
    assert events("rms(Ia) > 2000", both, "* > 1e9") == [("rms(Ia)", first, True),
                                                         (both, first, True)]
    assert events(both, start=at(first)) == []
    assert events("value1") == [("value1", 0, True)]
    begun, _ = rows(bay, "events", *SPAN, "--where", "bad_data and abs(Ia) < 1e9")
    assert nanos(begun["stamp"]) == START + BAD * STEP


def test_a_cycle_need_not_be_a_whole_number_of_samples(trio: Cluster) -> None:
    import_text(trio, "wave.csv", "time,v\n" + "".join(
        f"2024-01-01T00:00:00.{n:03}Z,{7 + 100 * 2**0.5 * np.cos(0.12 * np.pi * n + 1)}\n"
        for n in range(100)), "--dataset", "wave")
    read = ("range", "@1", "2025-01-01T00:00:00Z", "--dataset", "wave", "--derive")
    assert "rms(Va, 50)" in trio(*read, "r = rms(v)", expect=1).stderr
    records = rows(trio, *read, "r = rms(v, 60)", "--derive", "p = phasor(v, 60)", "--channels",
                   "r")
    assert [list(each["values"].values())
            for each in records[16:]] == [pytest.approx([np.hypot(100, 7), 100, 1], 1e-9)] * 84


def test_a_pmus_phasors_and_flags(trio: Cluster) -> None:
    write(trio, {"sensor": "pmu", "flags": ["trigger"], "units": {"V.angle": "deg"},
                 "values": {"V.mag": 2, "V.angle": 170, "I.re": 0, "I.im": -3}})
    [record] = picture(trio, "now", "--derive", "a = deg(angle(V, I))", "--derive",
                       "s = abs(power(V, I)) * trigger", "--channels", "a")
    assert record["values"] == pytest.approx({"a": -100, "s": 6})


def test_a_mistake_is_shown_at_its_place(bay: Cluster) -> None:
    for text, column, cause in [
            ("V = rms(Va + 1", 15, "bracket"), ("V = 2 * Vx", 9, "'Vx'"), ("rms(Va)", 4, "NAME ="),
            ("é = rsm(Va)", 5, "function"), ("V = zero(Ia)", 5, "must be 3"),
            ("Va = 1", 1, "already"),
            ("V = phasor(Va) > 1", 5, "phasor"), ("V = Ia and true", 5, "true or false"),
            ('V = of("x", Va)', 8, "sensor"), ("V = " + "(" * 300, 261, "too many")]:
        error = bay("range", *SPAN, "--sensors", "MU", "--derive", text, expect=None).stderr
        assert cause in error and f"\n  {text}\n  {'^':>{column}}" in error, error


def test_events_are_followed_as_they_happen(trio: Cluster) -> None:
    save(trio, "a", 0)
    start, where = now(), "abs(v) > 5"
    command = trio.spawn("events", start, "--follow", "--where", where, "--json")
    page = Site(trio).open(f"/v1/events?follow=true&t0={start}&where=abs(v)%3E5")
    tables = ff.connect(trio.file).follow_events(where=where, after=start)
    assert command.stdout
    for value in (-7, 1, 9):
        save(trio, "a", value)
        save(trio, "a", value)
        assert json.loads(command.stdout.readline())["value"] == abs(value)
        assert json.loads(page.readline())["value"] == abs(value)
        assert list(next(tables).to_pandas()["value"]) == [abs(value)]


def test_sensors_are_ranked_by_how_far_they_went(trio: Cluster) -> None:
    write(trio, *({"sensor": name, "values": {"va": va, "vb": vb}} for name, va, vb in [
        ("far", 190, 230), ("near", 150, 230), ("near", 230, 120), ("calm", 230, 200)]))

    def ranking(where: str) -> list[tuple[Any, ...]]:
        listed = rows(trio, "events", "@1", "now", "--where", where, "--rank")
        assert ff.connect(trio.file).rank("@1", "now", where=where,
                                          wait="60s").to_pandas().to_dict("records") == listed
        served = site.get("events", t0="@1", t1="now", where=where, rank="true", wait="60s")
        assert list(map(json.loads, served.splitlines())) == listed
        return [tuple(each.values())[:4] for each in listed]

    site = Site(trio)
    assert ranking("v? < 200") == [("near", "vb", 120, 80), ("far", "va", 190, 10)]
    assert ranking("vb - va >= 40") == [("near", "vb - va", 80, 40), ("far", "vb - va", 40, 0)]
    assert ranking("va > 999") == []
    trio("events", "@1", "now", "--where", "va < 1 or vb < 1", "--rank", expect=2)
