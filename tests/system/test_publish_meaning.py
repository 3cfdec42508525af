"""What a client of `publish` takes its frames to mean: which PMU, which unit, and how good."""

import contextlib
import json
import math
import shutil
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from gateways import start, stop, stored
from harness import PATIENCE_S, Cluster, eventually, private_host
from pmu import CHANGING, RATE, frame
from scripted_pmu import Pmu, Scripted, config, data
from test_publish import CFG2, CFG3, START, Client, dissect, publishing

ABSENT = 0x8000
NOON = 1_709_294_400


@dataclass
class Described:
    station: str
    id: int
    phasors: list[str]
    currents: list[bool]
    analogs: list[str]
    words: int
    hertz: int
    changes: int


@dataclass
class Part:
    stat: int
    phasors: list[float]
    frequency: float
    analogs: list[float]
    rocof: float


class Estimator(Client):
    """As the standard has it, it asks for the configuration again when STAT's bit 10 falls."""

    def __init__(self, address: tuple[str, int]) -> None:
        super().__init__(address)
        self.command(CFG2)
        self.pmus = self._described(self.frame())
        self.announcements = 0
        self._announced = False
        self.times: list[int] = []

    @staticmethod
    def _described(whole: bytes) -> list[Described]:
        pmus, at = [], 20
        for _ in range(struct.unpack_from(">H", whole, 18)[0]):
            station, code, _, phasors, analogs, words = struct.unpack_from(">16s5H", whole, at)
            at += 26
            names = [whole[at + 16 * n:at + 16 * n + 16].decode().strip()
                     for n in range(phasors + analogs)]
            at += 16 * (phasors + analogs + 16 * words)
            currents = [whole[at + 4 * n] == 1 for n in range(phasors)]
            at += 4 * (phasors + analogs + words) + 4
            fifty, changes = struct.unpack_from(">HH", whole, at - 4)
            pmus.append(Described(station.decode().strip(), code, names[:phasors], currents,
                                  names[phasors:], words, 50 if fifty else 60, changes))
        return pmus

    def parts(self) -> Iterator[list[Part]]:
        """Of each data frame, to the end of the stream."""
        self.command(START)
        deadline = time.monotonic() + PATIENCE_S
        while whole := self.frame():
            assert time.monotonic() < deadline
            if whole[1] >> 4 == 3:
                self.pmus = self._described(whole)
                continue
            parts, at = [], 14
            for pmu in self.pmus:
                n = 2 * len(pmu.phasors)
                stat, *values = struct.unpack_from(f">H{n + 2 + len(pmu.analogs)}f", whole, at)
                at += 2 + 4 * len(values) + 2 * pmu.words
                parts.append(Part(stat, values[:n], values[n], values[n + 2:], values[n + 1]))
            assert at == len(whole) - 2
            second, micros = struct.unpack_from(">II", whole, 6)
            self.times.append(second * 10**6 + micros)
            announces = any(part.stat & CHANGING for part in parts)
            if self._announced and not announces:
                self.announcements += 1
                self.command(CFG2)
            self._announced = announces
            yield parts


def described(cluster: Cluster, *args: object) -> list[Described]:
    with publishing(cluster, "--rate", RATE, *args) as address:
        with contextlib.closing(Estimator(address)) as client:
            return client.pmus


def idcodes(cluster: Cluster, *args: object) -> dict[str, int]:
    return {pmu.station: pmu.id for pmu in described(cluster, "--nominal-hz", 50, *args)}


def refusal(cluster: Cluster, *args: object) -> str:
    done = cluster("publish", "--c37118", private_host(), "--rate", RATE, *args, expect=2,
                   timeout=20)
    return str(done.stderr)


def load(cluster: Cluster, headings: str, rows: list[str], name: str = "bay") -> None:
    """As an archive of that name, at 50 rows a second."""
    lines = [f"time,{headings}", *(f"{NOON * 1000 + 20 * n},{row}" for n, row in enumerate(rows))]
    path = cluster.dir / f"{name}.csv"
    path.write_text("\n".join(lines) + "\n")
    cluster("import", path, "--dataset", name)


def replayed(cluster: Cluster, *args: object, name: str = "bay") -> tuple[Described, list[Part]]:
    with publishing(cluster, "--rate", RATE, "--dataset", name, *args) as address:
        client = Estimator(address)
        return client.pmus[0], [parts[0] for parts in client.parts()]


def test_a_scaled_channel_is_sent_in_its_unit_and_in_no_other_way(trio: Cluster) -> None:
    trio("sensors", "feeder", "--add", "ia:int32*0.001,oil:int16*0.1-40,tap:int16")
    line = json.dumps({"sensor": "feeder", "values": {"ia": 350.5, "oil": 21.5, "tap": -3}})
    stamp = trio.json("write", input=line)["stamp"]
    with publishing(trio, "--rate", RATE, "--from", stamp, "--nominal-hz", 50) as address:
        with contextlib.closing(Estimator(address)) as client:
            assert next(client.parts())[0].analogs == [350.5, 21.5, -3]
    assert "--counts" in refusal(trio, "--counts")
    assert "--derive" in refusal(trio, "--derive", "ka = ia / 1000")


def test_an_idcode_never_passes_to_another_station(trio: Cluster) -> None:
    trio("sensors", "untagged", "--add", "n")
    for name, code in ("alder", 1), ("birch", 1), ("cedar", 2):
        trio("sensors", name, "--add", "n", "--tag", f"idcode={code}")
    first = idcodes(trio)
    assert (first["alder"], first["cedar"], len(set(first.values()))) == (1, 2, 4)
    for name, code in first.items():
        assert idcodes(trio, "--sensors", name) == {name: code}
    trio("sensors", "alder", "--retire")
    trio("sensors", "dogwood", "--add", "n", "--tag", f"idcode={first.pop('birch')}")
    later = idcodes(trio)
    assert later["birch"] not in first.values() and later["dogwood"] != later["birch"]
    assert later["dogwood"] not in first.values() and later["untagged"] == first["untagged"]


def test_the_operator_may_give_an_idcode_but_not_twice(trio: Cluster) -> None:
    trio("sensors", "alder", "birch", "--add", "n", "--tag", "idcode=1")
    assert idcodes(trio, "--idcode", "birch=9") == {"alder": 1, "birch": 9}
    assert "IDCODE 1" in refusal(trio, "--idcode", "birch=1")
    for wrong in "birch", "birch=0", "birch=65535", "birch=9x", "cedar=9":
        assert "--idcode" in refusal(trio, "--idcode", wrong)
    trio("sensors", "birch", "--add", "n", "--tag", "idcode=7")
    assert [(pmu.id, pmu.changes) for pmu in described(trio, "--nominal-hz", 50)] == [
        (1, 0), (7, 1)]


def test_long_names_are_not_cut_to_look_alike(trio: Cluster) -> None:
    trio("sensors", "Substation North bay 1", "Substation North bay 2", "Another long name",
         "--add", "transformer load 1,transformer load 2")
    pmus = described(trio, "--nominal-hz", 50)
    assert len({pmu.station for pmu in pmus}) == 3 and len(set(pmus[0].analogs)) == 2
    assert pmus[2].station == "Another long nam"


class Changing(Scripted):
    """North, whose phasor is 1,000 V, and then South, of 2,000 V. North can gain an analog."""

    def __init__(self) -> None:
        self.grown = False
        self.grow_at: int | None = None
        super().__init__(self._frames, self._describe)

    def _describe(self) -> bytes:
        plain = config(Pmu("North", 1), Pmu("South", 2))
        if not self.grown:
            return plain
        north = struct.pack(">16s5H16s16sIIHH", b"North".ljust(16), 1, 0b101, 1, 1, 0,
                            b"VA".ljust(16), b"MW".ljust(16), 100_000, 1, 1, 1)
        return frame(3, plain[14:20] + north + plain[70:-2])

    def _frames(self, number: int, _: int) -> bytes:
        self.grown = self.grow_at is not None and number >= self.grow_at
        if not self.grown:
            return data(number, (0, 1000), (0, 2000))
        return frame(0, struct.pack(">HHhhhfHHhhh", 0, 1000, 0, 0, 0, 7, 0, 2000, 0, 0, 0), number)


def test_a_connected_client_follows_a_pmu_whose_channels_change(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    trio("dataset", "create", "copy", "--lateness", "5s")
    with Changing() as device:
        start(trio, f'devices = ["{device.address}"]')
        trio("at", "now", "--sensors", "North", "--sensors", "South", "--wait", "60s")
        began = f"@{time.time_ns()}"
        with publishing(trio, "--rate", RATE) as address:
            copier = start(trio, f'dataset = "copy"\ndevices = ["{address[0]}"]', "copy.toml")
            client = Estimator(address)
            before = client.pmus
            for north, south in client.parts():
                assert north.stat & ABSENT or north.phasors[0] == 1000
                assert south.stat & ABSENT or south.phasors[0] == 2000
                device.grow_at = device.grow_at or int(time.time() * RATE) + 2
                if north.analogs == [7]:
                    break
            eventually(lambda: "MW" in trio("at", "stable", "--dataset", "copy").stdout)
            stop(copier)
        after = described(trio)
        with publishing(trio, "--rate", RATE, "--from", began, "--sensors", "North") as address:
            replay = Estimator(address)
            assert replay.pmus == before[:1]
            assert any(north.analogs == [7] for north, in replay.parts())
    assert client.announcements == 1 and client.pmus == after
    assert [(pmu.station, pmu.id, pmu.changes) for pmu in after] == [("North", 1, 1),
                                                                     ("South", 2, 0)]
    assert client.times == list(range(client.times[0], client.times[-1] + 1, 10**6 // RATE))
    copied = [each["values"] for each in stored(trio, "*", "now", "copy")
              if "bad_data" not in each["flags"]]
    assert {(each["VA.mag"], each.get("MW")) for each in copied} == {(1000, None), (1000, 7),
                                                                     (2000, None)}


def test_a_pmu_that_changes_only_its_rate_goes_on_unannounced(trio: Cluster) -> None:
    slowed = False
    slow_from: int | None = None

    def describe() -> bytes:
        return frame(3, config(Pmu())[14:-4] + struct.pack(">h", RATE // 2 if slowed else RATE))

    def report(number: int, _: int) -> bytes:
        nonlocal slowed
        if slow_from is None or number < slow_from:
            return data(number, (0 if slow_from is None else CHANGING, 1000))
        slowed = True
        return data(number, (0, 2000)) if number % 2 == 0 else b""

    trio("dataset", "set", "live", "--lateness", "2s")
    with Scripted(report, describe) as device:
        start(trio, f'devices = ["{device.address}"]')
        trio("at", "now", "--sensors", "North", "--wait", "60s")
        with publishing(trio, "--rate", RATE // 2) as address:
            client = Estimator(address)
            before = client.pmus
            slow_from = int(time.time() * RATE) + RATE
            assert any(north.phasors[0] == 2000 for north, in client.parts())
    assert "North~2" in trio("sensors").stdout
    assert client.announcements == 0 and described(trio) == before


def test_two_pmus_of_one_name_and_idcode_are_not_taken_for_one(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    twins = config(Pmu(), Pmu())
    twins = frame(3, twins[14:-2].replace(b"VA ", b"VB ", 1))
    with Scripted(lambda number, _: data(number, (0, 1), (0, 2)), lambda: twins) as device:
        start(trio, f'devices = ["{device.address}"]')
        trio("at", "now", "--sensors", "North~2", "--wait", "60s")
        assert "--idcode 'North~2=NUMBER'" in refusal(trio)
        assert idcodes(trio, "--idcode", "North~2=5") == {"North": 1, "North~2": 5}


@pytest.mark.parametrize("headings", ["VA.mag [kV],VA.angle [deg],frequency [Hz]",
                                      "VA Magnitude (KV),VA Angle (degrees),Frequency (Hz)",
                                      "VA_mag [kV],VA_ang [deg],freq [Hz]"])
@pytest.mark.parametrize("hertz", [50, 60])
def test_a_table_gives_its_phasors_and_its_grid(trio: Cluster, headings: str, hertz: int) -> None:
    load(trio, headings, [f"231,270,{hertz - 0.25}"] * 4 + ["0,0,0"])
    pmu, parts = replayed(trio)
    assert (pmu.phasors, pmu.analogs, pmu.hertz) == (["VA"], [], hertz)
    assert (parts[0].stat, parts[0].frequency) == (0, hertz - 0.25)
    assert parts[0].phasors == pytest.approx([231_000, -math.pi / 2])


def test_what_is_not_a_number_is_never_good(trio: Cluster) -> None:
    load(trio, "V.mag [V],V.angle [rad],frequency [Hz],load [MW]",
         ["1,1,50,1", ",1,50,1", "1,,50,1", "1,1,,1", "1,1,50,", "1e300,1,50,1", "1,1,50,1"])
    _, parts = replayed(trio)
    assert [part.stat for part in parts] == [0, *[ABSENT] * 5, 0]


def test_an_unknown_grid_is_refused_with_its_flag(trio: Cluster) -> None:
    load(trio, "I.mag [A],I.angle [deg]", ["400,0"] * 3)
    assert "--nominal-hz" in refusal(trio, "--dataset", "bay")
    pmu, _ = replayed(trio, "--nominal-hz", 50)
    assert (pmu.hertz, pmu.currents) == (50, [True])
    trio("sensors", "stated", "--add", "frequency", "--tag", "nominal_hz=50.0")
    assert described(trio, "--nominal-hz", 60)[0].hertz == 50


def test_a_sensor_that_would_need_a_guess_does_not_shut_out_the_rest(trio: Cluster) -> None:
    trio("sensors", "known", "--add", "frequency", "--tag", "nominal_hz=50")
    with publishing(trio, "--rate", RATE) as address:
        trio("sensors", "newcomer", "--add", "frequency")
        assert [pmu.station for pmu in Estimator(address).pmus] == ["known"]


def test_a_pair_with_no_unit_is_not_called_a_voltage(trio: Cluster) -> None:
    load(trio, "IA.re,IA.im,X.re [V],X.im [A],frequency", ["3,4,1,1,50"] * 3)
    pmu, _ = replayed(trio)
    assert pmu.phasors == [] and len(pmu.analogs) == 4
    pmu, parts = replayed(trio, "--unit", "IA.*=kA")
    assert (pmu.phasors, pmu.currents, parts[0].phasors) == (["IA"], [True], [3000, 4000])
    assert "--unit" in refusal(trio, "--dataset", "bay", "--unit", "X.*=kA")


def test_only_a_state_of_a_sensor_in_service_outlasts_its_frame(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    trio("write", input="".join(json.dumps({"sensor": name, "values": {channel: 50}}) + "\n"
                                for name, channel in (("meter", "frequency"), ("tap", "step"))))
    with publishing(trio, "--rate", RATE) as address:
        frames = Estimator(address).parts()
        meter, tap = next(frames)
        assert (meter.stat, tap.stat, tap.analogs) == (ABSENT, 0, [50])
        trio("sensors", "tap", "--retire")
        assert any(tap.stat == ABSENT for _, tap in frames)


@pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark")
def test_an_unknown_place_is_not_given_as_zero(trio: Cluster, tmp_path: Path) -> None:
    trio("sensors", "a", "--add", "n")
    with publishing(trio, "--rate", RATE, "--nominal-hz", 50) as address:
        client = Client(address)
        client.command(CFG3)
        text, = dissect(tmp_path, [client.frame()])
    assert text.count("Unspecified Location") == 3, text
