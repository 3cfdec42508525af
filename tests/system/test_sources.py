"""A PMU's values and rate mean the same by every way in, and two meanings never share a sensor."""

import random
import struct
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import pytest
from gateways import sensors
from harness import Cluster, eventually
from pmu import RATE, frame
from scripted_pmu import Scripted, sending_unasked
from site_gateway import Gateway
from usage import archived, nanos, rows


@dataclass(frozen=True)
class Unit:
    """Sends the number 230 for a phasor's magnitude, and for an analog."""

    station: str = "North"
    floats: bool = True
    second_factor: int = 1
    third_factor: float = 1
    analog_factor: float = 1
    rate: int = RATE

    def second(self, number: int = 0) -> bytes:
        return frame(3, struct.pack(
            ">IH16s5H16s16sIIHHh", 10**6, 1, self.station.encode(), 7, 5 + 2 * self.floats, 1, 1, 0,
            b"VA", b"MW", self.second_factor * 100_000, 1, 1, 0, self.rate), number)

    def third(self, number: int = 0) -> bytes:
        return frame(5, struct.pack(
            f">HIH{len(self.station) + 1}pH16x4H3p3pI4f21xHHh", 0, 10**6, 1, self.station.encode(),
            7, 5 + 2 * self.floats, 1, 1, 0, b"VA", b"MW", 0, self.third_factor, 0,
            self.analog_factor, 0, 1, 0, self.rate), number)

    def data(self, number: int, value: int = 230) -> bytes:
        layout = ">Hffhhf" if self.floats else ">HHhhhf"
        return frame(0, struct.pack(layout, 0, value, 0, 0, 0, value), number)

    def capture(self, configs: str, numbers: Any) -> bytes:
        """`configs` is such as "23", for a CFG-2 and then a CFG-3."""
        told = {"2": self.second(numbers[0]), "3": self.third(numbers[0])}
        return b"".join([*(told[each] for each in configs), *map(self.data, numbers)])


class Serving(Scripted):
    def __init__(self, unit: Unit) -> None:
        self.unit = unit
        super().__init__(lambda number, _: unit.data(number), unit.second)

    def _asked_for_config3(self, client: Any) -> None:
        self._send(client, self.unit.third())


def saved(cluster: Cluster, name: str, content: bytes) -> Path:
    (cluster.dir / name).write_bytes(content)
    return cluster.dir / name


def a_while_ago(start: int = 0, step: int = 1) -> range:
    first = (int(time.time()) - 60) * RATE + start
    return range(first, first + 50, step)


def meanings(records: list[Any]) -> set[tuple[str, float, float]]:
    return {(each["sensor"], each["values"]["VA.mag"], each["values"]["MW"]) for each in records}


def everything(cluster: Cluster) -> list[Any]:
    return rows(cluster, "range", "@1", "now", "--with-late")


def record(cluster: Cluster, device: Serving, more: str = "") -> None:
    cluster("dataset", "set", "live", "--lateness", "1s")
    gateway = Gateway(cluster, f'devices = [{{ address = "{device.address}"{more} }}]')
    eventually(lambda: len(everything(cluster)) > 30)
    gateway.stop()


@pytest.mark.parametrize("seed", range(4))
def test_an_unused_factor_gives_the_same_values_by_every_way_in(trio: Cluster, seed: int) -> None:
    chance = random.Random(seed)
    unused = [0, float("nan")][seed // 2]
    unit = Unit("", seed % 2 == 0, chance.randrange(2, 100), unused, unused)
    volts = 230 if unit.floats else 230 * unit.second_factor
    asked, third, unasked = (replace(unit, station=name) for name in ("asked", "third", "unasked"))
    order = chance.choice([1, -1])

    def speak(number: int) -> list[bytes]:
        told = [unasked.second(), unasked.third()][::order]
        return told * (number % 25 == 0) + [unasked.data(number)]

    with Serving(asked) as one, Serving(third) as other, sending_unasked(speak) as entry:
        Gateway(trio, f'devices = ["{one.address}", {{ address = "{other.address}", cfg = 3 }}, '
                      f'{entry}]')
        eventually(lambda: len({each["sensor"] for each in everything(trio)}) >= 3)
    assert meanings(everything(trio)) == {(each.station, volts, 230)
                                          for each in (asked, third, unasked)}
    for configs in "23", "32":
        trio("import", saved(trio, "a.bin", asked.capture(configs, a_while_ago())),
             "--dataset", f"a{configs}")
        assert meanings(archived(trio, f"a{configs}")) == {("asked", volts, 230)}


def test_a_phasor_that_no_frame_scales_has_no_value(trio: Cluster) -> None:
    unit = Unit(floats=False, third_factor=0)
    trio("import", saved(trio, "a.bin", unit.capture("3", a_while_ago())), "--dataset", "a")
    [(_, volts, power)] = meanings(archived(trio, "a"))
    assert not isinstance(volts, int | float) and power == 230


@pytest.mark.parametrize("floats, configs", [(True, "3"), (False, "23"), (False, "3")])
def test_a_capture_without_the_cfg3_joins_no_sensor_that_one_scales(trio: Cluster, floats: bool,
                                                                    configs: str) -> None:
    unit = Unit(floats=floats, third_factor=10)
    whole = saved(trio, "whole.bin", unit.capture(configs, a_while_ago()))
    lacking = saved(trio, "lacking.bin", unit.capture("2", a_while_ago(500)))
    for name, files in ("a", [whole, lacking]), ("b", [lacking, whole]):
        trio("import", *files, "--dataset", name)
        assert sorted(each[0] for each in meanings(archived(trio, name))) == ["North", "North~2"]
    with Serving(unit) as device:
        record(trio, device, ", cfg = 3" * (configs == "3"))
    for flag in "--json", "--sensor=North":
        assert "CFG-3" in trio("import", lacking, "--amend", "live", flag, expect=None).stderr
    before = len(everything(trio))
    trio("import", whole, "--amend", "live")
    assert meanings(everything(trio)) == {("North", 2300, 230)}
    assert len(everything(trio)) == before + 50


def test_a_name_that_a_cfg2_cuts_short_hides_no_scales(trio: Cluster) -> None:
    unit = Unit("Substation North, bay 1", third_factor=10)
    with Serving(unit) as device:
        record(trio, device)
    lacking = saved(trio, "a.bin", unit.capture("2", a_while_ago()))
    assert "CFG-3" in trio("import", lacking, "--amend", "live", expect=None).stderr
    assert list(sensors(trio)) == [unit.station]


def test_frames_that_agree_on_the_scales_share_a_sensor(trio: Cluster) -> None:
    unit = Unit(floats=False, second_factor=10, third_factor=10)
    trio("import", *(saved(trio, f"{n}.bin", unit.capture(configs, a_while_ago(500 * n)))
                     for n, configs in enumerate(["3", "2", "23"])), "--dataset", "a")
    assert meanings(archived(trio, "a")) == {("North", 2300, 230)}


def test_a_change_of_rate_begins_another_sensor(trio: Cluster) -> None:
    parts = (Unit().capture("23", a_while_ago()),
             Unit(rate=RATE // 2).capture("23", a_while_ago(500, 2)))
    both = saved(trio, "both.bin", b"".join(parts))
    trio("import", both, "--dataset", "a")
    trio("import", saved(trio, "1.bin", parts[0]), saved(trio, "2.bin", parts[1]), "--dataset", "b")
    with Serving(Unit()) as device:
        record(trio, device)
    trio("import", both, "--amend", "live")
    for records in archived(trio, "a"), archived(trio, "b"), everything(trio)[:75]:
        assert [each["sensor"] for each in records] == ["North"] * 50 + ["North~2"] * 25


def test_saved_reports_are_neither_replaced_nor_added_to_another_sensor(trio: Cluster) -> None:
    with Serving(Unit()) as device:
        record(trio, device)
    before = everything(trio)
    numbers = device.sent_on[0][10:20]
    repeated = Unit().capture("23", numbers) + b"".join(Unit().data(n, 1) for n in numbers)
    trio("import", saved(trio, "a.bin", repeated), "--amend", "live")
    other = saved(trio, "b.bin", Unit(floats=False).capture("23", numbers))
    assert "has saved in 'North'" in trio("import", other, "--amend", "live", expect=None).stderr
    assert everything(trio) == before and list(sensors(trio)) == ["North"]


def test_a_scale_that_changes_with_no_sign_gives_no_wrong_value(trio: Cluster) -> None:
    """None, that is, which is not marked: nothing in a data frame shows the change."""
    def doubts() -> list[str]:
        return [each["tags"]["in_doubt"] for each in sensors(trio).values()
                if "in_doubt" in each["tags"]]

    with Serving(Unit(third_factor=10)) as device:
        Gateway(trio, f'devices = ["{device.address}"]')
        eventually(lambda: everything(trio))
        with device.between_reports:
            device.unit, device.report = Unit(), lambda number, _: Unit().data(number, 2300)
        first, last = map(nanos, eventually(doubts)[0].split("/"))
        eventually(lambda: nanos(everything(trio)[-1]["stamp"]) > last)
    unmarked = [each for each in everything(trio)
                if each["sensor"] != "North" or not first <= nanos(each["stamp"]) <= last]
    assert {volts for _, volts, _ in meanings(unmarked)} == {2300}
    assert last - first < 11 * 10**9


def test_a_renamed_pmu_keeps_its_sensor_at_a_new_address(trio: Cluster) -> None:
    with Serving(Unit()) as before, Serving(Unit()) as after:
        Gateway(trio, f'slot = "site"\ndevices = ["{before.address}"]').stop()
        trio("sensors", "North", "--rename", "feeder")
        Gateway(trio, f'slot = "site"\ndevices = ["{after.address}"]').stop()
    assert list(sensors(trio)) == ["feeder"]


def test_one_of_two_renamed_twins_that_moves_takes_neithers_sensor(trio: Cluster) -> None:
    with Serving(Unit()) as east, Serving(Unit()) as west, Serving(Unit()) as moved:
        for name, devices in ("east", [east]), ("west", [east, west]), ("third", [moved]):
            Gateway(trio, f'slot = "site"\ndevices = {[each.address for each in devices]}').stop()
            trio("sensors", "North", "--rename", name)
    assert sorted(sensors(trio)) == ["east", "third", "west"]
