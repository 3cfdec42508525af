"""A bad quality word hides only the values that it covers, in every reader."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from python_package import freezeframe
from substation import GOOD, field, goose, sample, sampled, scl, write_capture
from usage import EXPIRED, SECOND, digests, nanos

START = 1_700_000_000 * SECOND
SPAN = (f"@{START - 1}", f"@{START + 100 * SECOND}", "--dataset", "event")
INVALID = bytes.fromhex("8403034000")


def rows(cluster: Cluster, *args: object) -> list[Any]:
    return [json.loads(line) for line in cluster(*args, "--format", "json").stdout.splitlines()]


def import_samples(cluster: Cluster, folder: Path, count: int, current: Callable[[int], int],
                   quality: Callable[[int], int]) -> None:
    """Ia and Ib have that current in mA, and Ib has that quality."""
    cluster("import", "--dataset", "event", write_capture(folder / "bus.pcap", (
        (START + n * 250_000 + 1000,
         sampled(sample(n % 4000, quality=quality(n), values=[current(n)] * 2 + [0] * 6)))
        for n in range(count))))


def exported(cluster: Cluster, folder: Path, *args: object) -> list[list[str]]:
    cluster("export", *args, "--out", folder)
    [data] = folder.glob("*.dat")
    return [line.split(",")[2:] for line in data.read_text().splitlines()]


def test_a_table_without_a_channels_word_does_not_make_it_good(trio: Cluster,
                                                               tmp_path: Path) -> None:
    import_samples(trio, tmp_path, 4100, lambda n: 1000, lambda n: n >= 100)
    table = tmp_path / "cut.csv"
    table.write_text(trio("range", *SPAN, "--channels", "Ia*", "--channels", "Ib", "--format",
                          "csv").stdout)
    trio("import", table, "--dataset", "cut")
    store = freezeframe.connect(trio.file)
    read = store.range(*SPAN[:2], dataset="event", channels=["Ia*", "Ib"])
    store.import_table(read.to_pandas(), dataset="frame")
    store.import_table(read.to_pandas().assign(sensor="unknown"), dataset="elsewhere")
    for name in "cut", "frame", "elsewhere":
        [cell] = rows(trio, "summary", *SPAN[:2], "--dataset", name, "--channels", "Ib")
        assert (cell["count"], cell["bad"]) == (100, 4000)


def test_an_invalid_input_hides_no_other(trio: Cluster, tmp_path: Path) -> None:
    import_samples(trio, tmp_path, 12_000, lambda n: 9_000_000 if 6000 <= n < 6400 else 1000,
                   lambda n: n >= 4000)
    for more in (), ("--derive", "twice = 2 * Ia"):
        cells = rows(trio, "summary", *SPAN, "--channels", "Ia", "--channels", "Ib", *more)
        assert [(each["count"], each["bad"], each["max"]) for each in cells] == [
            (12_000, 0, 9000), (4000, 8000, 1), (12_000, 0, 18_000)][:2 + bool(more)]
        events = rows(trio, "events", *SPAN, "--where", "I? > 2000", "--channels", "I?", *more)
        assert [(each["channel"], each["begins"]) for each in events] == [("Ia", True),
                                                                          ("Ia", False)]
    for condition in "Ia > 2000", "rms(Ia, 50) > 2000":
        [ranked] = rows(trio, "events", *SPAN, "--where", condition, "--rank")
        assert ranked["value"] == pytest.approx(9000)
    assert not rows(trio, "events", *SPAN, "--where", "rms(Ib, 50) > 2000", "--rank")
    samples = exported(trio, tmp_path / "out", *SPAN, "--channels", "Ia", "--channels", "Ib")
    assert (samples[0], samples[6000]) == (["1", "1", "0"], ["9000", "", "1"])
    trio("export", *SPAN, "--bundle", tmp_path / "bundle")
    trio("verify", "--bundle", tmp_path / "bundle")


@pytest.mark.parametrize("words_lead", [False, True])
def test_a_quality_covers_its_neighbour_on_the_right_side(trio: Cluster, tmp_path: Path,
                                                          words_lead: bool) -> None:
    def entries(state: int) -> list[bytes]:
        pairs = [[field(0x83, bytes([state])), word] for word in (INVALID, GOOD)]
        return [entry for pair in pairs for entry in (pair[::-1] if words_lead else pair)]

    trio("import", "--dataset", "event", write_capture(tmp_path / "bus.pcap", [
        (START + n * SECOND + 1000, goose(START + n * SECOND, n + 1, entries(n))) for n in (0, 1)]))
    invalid, good = ("value2", "value4") if words_lead else ("value1", "value3")
    assert [each["channel"] for each in rows(trio, "events", *SPAN)] == [good]
    last = rows(trio, "range", *SPAN, "--derive", f"a = {invalid}", "--derive", f"b = {good}")[-1]
    assert (last["values"]["a"], last["values"]["b"]) == ("NaN", 1)


def test_a_quality_covers_its_object_under_any_alias(trio: Cluster, tmp_path: Path) -> None:
    (tmp_path / "bay.scd").write_text(scl())
    states = [[field(0x83, bytes([n])), field(0xA2, field(0x84, bytes([6, 128])) + INVALID)]
              for n in (0, 1)]
    trio("import", "--dataset", "event", "--scl", tmp_path / "bay.scd", write_capture(
        tmp_path / "bus.pcap",
        [(START + n * SECOND + 1000, goose(START + n * SECOND, n + 1, states[n])) for n in (0, 1)]))
    cells = rows(trio, "summary", *SPAN, "--alias", "trip=*.general", "--alias", "place=*.stVal",
                 "--channels", "trip", "--channels", "place")
    assert {each["channel"]: each["count"] for each in cells} == {"trip": 2, "place": 0}


def test_rollups_keep_the_good_channels_of_bad_records(trio: Cluster) -> None:
    lines = [{"sensor": "unit", "values": {"a": n, "b": -n, "a.q": n % 2, "b.q": n % 3 // 2},
              "types": {"a.q": "uint16", "b.q": "uint16"},
              "flags": ["bad_data", "device=0x0001"] if n % 2 or n % 3 // 2 else []}
             for n in range(12)]
    answers = trio("write", input="".join(json.dumps(line) + "\n" for line in lines)).stdout
    stamps = [nanos(json.loads(answer)["stamp"]) // SECOND for answer in answers.splitlines()]
    span = f"@{(stamps[0] - 1) * SECOND}", f"@{(stamps[-1] + 1) * SECOND}"
    read = "summary", *span, "--channels", "?", "--wait", "60s"
    before = rows(trio, *read)
    assert [(each["count"], each["bad"], each["mean"]) for each in before] == [(6, 6, 5),
                                                                               (8, 4, -5)]
    trio("dataset", "set", "live", "--rollup", "10ms", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, span[1]) == [EXPIRED] * 3)
    assert rows(trio, *read) == before


def test_an_export_that_starts_in_bad_data_has_the_earlier_states(trio: Cluster,
                                                                  tmp_path: Path) -> None:
    states = ["false,false,0000", "false,true,0000", *["true,false,8000"] * 48, "true,false,0000"]
    (table := tmp_path / "relay.csv").write_text("time,amps,trip,closed,STAT\n" + "".join(
        f"{START // SECOND + n},5,{row}\n" for n, row in enumerate(states)))
    trio("import", table, "--dataset", "event")
    span = f"@{START + 48 * SECOND}", *SPAN[1:]
    assert exported(trio, tmp_path / "out", *span, "--channels", "[a-z]*") == [
        ["", "0", "1", "1"], ["5", "1", "0", "0"]]
    trio("export", *span, "--bundle", tmp_path / "bundle")
    trio("verify", "--bundle", tmp_path / "bundle")


def test_words_whose_side_is_in_doubt_cover_the_whole_record(trio: Cluster, tmp_path: Path) -> None:
    states = [[field(0x91, bytes(8)), *[word, field(0x83, bytes([n]))] * 2]
              for n, word in enumerate((GOOD, INVALID))]
    trio("import", "--dataset", "event", write_capture(tmp_path / "bus.pcap", [
        (START + n * SECOND + 1000, goose(START + n * SECOND, n + 1, states[n])) for n in (0, 1)]))
    assert not rows(trio, "events", *SPAN)
