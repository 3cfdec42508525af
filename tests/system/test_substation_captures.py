"""`import` of Sampled Values and GOOSE."""

import json
import subprocess
from typing import Any

import pytest
from harness import Cluster
from substation import (HSR, PRP, VLAN, Packets, breaker, counts_at, field, goose, sample, sampled,
                        scl, write_capture)
from usage import MS, SECOND, archived, nanos

START = 1_699_264_350 * SECOND
NAMES = ["Ia", "Ib", "Ic", "In", "Va", "Vb", "Vc", "Vn"]


def time_of(number: int, rate: int = 4000) -> int:
    return START + (number * SECOND + rate // 2) // rate


def stream(numbers: range, delay: int = MS, link: Any = None,
           **how: Any) -> list[tuple[int, bytes]]:
    return [(time_of(n) + delay, sampled(sample(n % 4000, **how), **link or {})) for n in numbers]


def load(cluster: Cluster, packets: Packets, *args: object) -> tuple[list[Any], str]:
    """Gives the records and the notes."""
    path = write_capture(cluster.dir / "bus.pcap", sorted(packets, key=lambda each: each[0]))
    dataset = f"bus{len(args)}"
    report = cluster.json("import", path, "--dataset", dataset, "--json", *args)
    return archived(cluster, dataset), "\n".join(report["notes"])


def times(records: list[Any]) -> list[int]:
    return [nanos(each["time"]) for each in records]


def test_every_value_is_what_tshark_reads(trio: Cluster) -> None:
    numbers = range(3900, 4100)
    path = write_capture(trio.dir / "a.pcap", stream(numbers, 32 * MS, {"tags": VLAN}, padded=True))
    subprocess.run(["editcap", "-F", "pcapng", path, path.with_suffix(".pcapng")], check=True)
    trio("import", path.with_suffix(".pcapng"), "--dataset", "bus")
    lines = subprocess.check_output(["tshark", "-r", path, "-o", "sv.decode_data_as_phsmeas:TRUE",
                                     "-T", "fields", "-e", "sv.meas_value"], text=True).split()
    records = archived(trio, "bus")
    assert [[each["values"][name] for name in NAMES] for each in records] == [
        [int(count) / (1000 if name[0] == "I" else 100)
         for name, count in zip(NAMES, line.split(","))]
        for line in lines]
    assert times(records) == list(map(time_of, numbers))


@pytest.mark.parametrize("rate, together",
                         [(4800, 1), (4800, 2), (14_400, 6), (15_360, 8), (1000, 1)])
def test_the_rate_shows_though_the_last_frame_of_a_second_is_lost(trio: Cluster, rate: int,
                                                                  together: int) -> None:
    firsts = [first for first in range(rate - 240, rate + 2400, together)
              if first != rate - together]
    records, _ = load(trio, [
        (time_of(first + together, rate),
         sampled(*(sample((first + i) % rate) for i in range(together))))
        for first in firsts])
    assert times(records) == [time_of(first + i, rate) for first in firsts for i in range(together)]


def test_whole_seconds_that_the_count_hides_are_found(trio: Cluster) -> None:
    records, notes = load(trio, stream(range(3990, 4565)) + stream(range(16_703, 16_710)))
    assert (times(records)[-1], notes) == (time_of(16_709), "")


@pytest.mark.parametrize("delay", [
    lambda since: max(0, 1.3 - since) * 0.99 if since > 0 else 0,
    lambda since: max(0, 2.7 - since) * 0.99 if since > 0 else 0,
    lambda since: min(1, max(0, since) * 0.4),
    lambda since: 1.3 if since > 0 else 0,
], ids=["a stall", "a long stall", "a queue that grows", "a stall that never drains"])
def test_samples_that_were_held_up_are_in_no_wrong_second(trio: Cluster, delay: Any) -> None:
    numbers = range(3000, 20_000)
    delays = [delay((number - 5000) / 4000) for number in numbers]
    records, notes = load(trio, [(at + int(late * SECOND), frame)
                                 for (at, frame), late in zip(stream(numbers), delays)])
    assert times(records) == list(map(time_of, numbers)) and "bad_data" in notes
    for record, late in zip(records, delays):
        assert 0.35 < late < 0.65 or ("bad_data" in record["flags"]) == (late > 0.5)


def test_a_clock_half_a_second_off_is_a_guess_that_splits_no_stream(trio: Cluster) -> None:
    packets = stream(range(3990, 4010), 499 * MS) + stream(range(4010, 4020), 501 * MS)
    records, notes = load(trio, packets)
    assert times(records) == list(map(time_of, range(3990, 4020))) and "--clock-error" in notes
    assert "--clock-error" in trio("import", trio.dir / "bus.pcap", "--amend", "live",
                                   expect=None).stderr
    records, notes = load(trio, packets, "--clock-error=-500ms")
    assert (times(records)[0], notes) == (time_of(3990) + SECOND, "")


def test_a_capture_within_one_second_goes_by_its_pace_or_asks(trio: Cluster) -> None:
    records, notes = load(trio, stream(range(100, 200)))
    assert times(records)[0] == time_of(100) and "by its pace is 4000" in notes
    path = write_capture(trio.dir / "one.pcap", stream(range(100, 101)))
    assert "--rate" in trio("import", path, "--dataset", "one", expect=None).stderr
    trio("import", path, "--dataset", "one", "--rate", 4000)
    assert times(archived(trio, "one")) == [time_of(100)]


def test_copies_are_one_sensor_and_namesakes_are_not(trio: Cluster) -> None:
    numbers = range(3995, 4005)
    links: list[Any] = [{}, {"trailer": PRP}, {"tags": HSR}, {"to": 9}, {"sender": 2}]
    records, _ = load(trio, [
        *(packet for link in links for packet in stream(numbers, link=link)),
        *stream(numbers, link={"sender": 3}, values=[1000] * 8),
        *stream(numbers, link={"simulated": True}, values=[2000] * 8),
        *stream(numbers, revision=2, values=[3000] * 8)])
    assert len(records) == 40
    assert {each["sensor"]: each["values"]["Ia"] for each in records} == {
        "MU": counts_at(4)[0] / 1000, "MU~2": 1, "MU~sim": 2, "MU~3": 3}


def test_quality_and_synch_are_flagged_and_damage_is_named(trio: Cluster) -> None:
    cases: list[tuple[Any, list[str]]] = [
        ({"quality": 0x2000}, ["device=0x2000"]), ({"quality": 1}, ["bad_data", "device=0x0001"]),
        ({"quality": 2}, ["bad_data", "device=0x0002"]), ({}, []),
        ({"synch": 1}, ["unlocked", "device=0x4000"]),
        ({"synch": 0}, ["unlocked", "device=0x8000"])]
    packets = [stream(range(n, n + 1), **how)[0] for n, (how, _) in enumerate(cases, 3997)]
    records, notes = load(trio, [(START, packets[0][1][:-3]), *packets])
    assert [each["flags"] for each in records] == [flags for _, flags in cases]
    assert [each["values"]["Ib.q"] for each in records] == [0x2000, 1, 2, 0, 0, 0]
    assert "packet 1, a frame from 02:00:00:00:07:01: it is not as long as it says" in notes


def test_scl_names_and_scales_only_its_own_revision(trio: Cluster) -> None:
    (trio.dir / "a.scd").write_text(scl())
    records, notes = load(trio, [*stream(range(5), values=[1500, 10]),
                                 *stream(range(3998, 4002), revision=2, values=[7, 8]),
                                 (START, goose(START, 4, breaker(True, 1)))],
                          "--scl", trio.dir / "a.scd")
    assert {each["sensor"]: each["values"] for each in records} == {
        "MU": {"TCTR1.Sv": 1.5, "TVTR1.Sv": 4, "TCTR1.Sv.q": 0, "TVTR1.Sv.q": 0},
        "MU~2": {"value1": 7, "value2": 8, "value1.q": 0, "value2.q": 0},
        "P1CTRL/LLN0$GO$Trip": {"XCBR1.Tr.general": True, "XCBR1.Pos.stVal": 1, "XCBR1.Pos.q": 0,
                                "stNum": 4}}
    assert "it has confRev 1, and the frames 2" in notes
    assert '"unit": "kV"' in json.dumps(trio.json("sensors", "MU", "--dataset", "bus2", "--json"))


def test_goose_has_a_record_for_each_state_and_says_when_it_was_heard(trio: Cluster) -> None:
    old = START - 10**7 * SECOND
    records, _ = load(trio, [
        (START + heard * MS, goose(changed, state, breaker(state == 2), 1500))
        for heard, changed, state in [
            (0, old, 1), (500, old, 1), (1001, START + SECOND, 2), (1002, old, 1),
            (1004, START + SECOND, 2), (9000, START + SECOND, 2), (9500, old + SECOND, 2)]])
    observed, silent = ["device=0x8000"], ["bad_data", "device=0xc000"]
    assert [(nanos(each["time"]), each["values"]["value1"], each["flags"]) for each in records] == [
        (old, False, []), (START, False, observed),
        (START + SECOND, True, []), (START + 2504 * MS, True, silent),
        (START + 9000 * MS, True, observed), (START + 9500 * MS, True, observed)]


def test_goose_entries_of_every_type(trio: Cluster) -> None:
    entries = {(0x85, "ff38"): -200, (0x86, "00ffffffff"): 2**32 - 1, (0x87, "08c0200000"): -2.5,
               (0x87, "0b3ff8000000000000"): 1.5, (0x8A, "6f6e"): "on", (0x89, "00ab"): "00ab",
               (0x91, "000000028000000a"): 2_500_000_000, (0x84, "034000"): 2}
    [record], _ = load(trio, [(START, goose(START, 1, [field(tag, bytes.fromhex(digits))
                                                       for tag, digits in entries], test=True))])
    assert list(record["values"].values()) == [*entries.values(), 1]
    assert record["sensor"].endswith("~sim") and "bad_data" in record["flags"]
