"""A published frame has the values of its own time, and its STAT says no more or less."""

import contextlib
import math
import time

import pytest
from gateways import start, stop
from harness import Cluster, eventually
from known_bugs import known_bug
from pmu import RATE
from site_gateway import Gateway
from substation import Publisher, breaker, goose
from test_publish import publishing
from test_publish_meaning import (ABSENT, NOON, Changing, Estimator, idcodes, load, refusal,
                                  replayed)
from test_substation import STATES, bus
from usage import MS, picture, record, rows, write

__all__ = ["bus"]


def load_at(cluster: Cluster, rate: int, count: int, late: int = 0) -> None:
    """Each row's value is its number."""
    first = NOON * 10**9 + late
    (path := cluster.dir / "bay.csv").write_text(
        "time,n\n" + "".join(f"{first + n * 10**9 // rate},{n}\n" for n in range(count)))
    cluster("import", path, "--dataset", "bay")


@pytest.mark.parametrize("rate", [4000, 960, 1])
def test_a_frame_has_the_last_sample_by_its_time(trio: Cluster, rate: int) -> None:
    load_at(trio, rate, 2 * rate + 1)
    _, parts = replayed(trio, "--nominal-hz", 50)
    assert [(part.stat, *part.analogs) for part in parts] == [(0, n * rate // RATE)
                                                              for n in range(2 * RATE + 1)]


def test_a_fast_sensor_that_is_off_the_frames_times_is_not_absent(trio: Cluster) -> None:
    load_at(trio, 500, 20, late=200_000)
    with publishing(trio, "--rate", 500, "--dataset", "bay", "--nominal-hz", 50) as address:
        sent = [(part.stat, *part.analogs) for part, in Estimator(address).parts()]
    assert sent[1:] == [(0, n) for n in range(19)]


def test_a_corrected_angle_is_sent_in_its_phasor(trio: Cluster) -> None:
    (path := trio.dir / "bay.csv").write_text(f"time,V.mag [V],V.angle\n{NOON * 1000},230,90\n")
    trio("import", path, "--dataset", "bay")
    trio("sensors", "bay", "--dataset", "bay", "--angle", "V.angle=deg")
    _, [part] = replayed(trio, "--nominal-hz", 50, "--current-names")
    assert part.phasors == pytest.approx([230, math.pi / 2])


def test_a_record_just_after_a_frame_needs_no_other_sensors_channels(trio: Cluster) -> None:
    trio("dataset", "create", "bay", "--archive")
    trio("sensors", "meter", "--dataset", "bay", "--add", "mw", "--rate", RATE)
    first = NOON * 10**9
    write(trio, *({"sensor": "meter", "time": f"@{first + n * 20 * MS}", "values": {"mw": n}}
                  for n in range(3)),
          *(record("breaker", n, time=f"@{first + n * 20_500_000}") for n in range(2)),
          args=("--dataset", "bay"))
    trio("dataset", "finish", "bay")
    with publishing(trio, "--rate", RATE, "--dataset", "bay", "--nominal-hz", 50,
                    "--channels", "mw", "--channels", "v") as address:
        assert [[part.analogs[0] for part in parts] for parts in Estimator(address).parts()] == [
            [0, 0], [1, 0], [2, 1]]


def test_a_class_selects_its_sensors(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "remote", "--lateness", "100ms")
    write(trio, record("near"))
    write(trio, record("far"), args=("--class", "remote"))
    assert list(idcodes(trio, "--class", "remote")) == ["far"]
    trio("dataset", "set", "live", "--read-classes", "default")
    assert list(idcodes(trio)) == ["near"]


def test_no_nominal_frequency_is_made_up(trio: Cluster) -> None:
    load_at(trio, RATE, 3)
    assert "--nominal-hz" in refusal(trio, "--dataset", "bay")


def test_dfreq_follows_from_the_frequencies(trio: Cluster) -> None:
    load(trio, "frequency [Hz]", [str(50 + n / 100) for n in range(5)])
    _, parts = replayed(trio)
    assert [(part.stat, round(part.rocof, 4)) for part in parts] == [(0, 0.5)] * 5
    load(trio, "frequency [Hz]", ["50"], "lone")
    _, [part] = replayed(trio, name="lone")
    assert (part.stat, part.frequency) == (ABSENT, 50) and math.isnan(part.rocof)


@pytest.mark.parametrize("heading", ["STAT", "North:STAT"])
def test_a_tables_stat_is_passed_on(trio: Cluster, heading: str) -> None:
    load(trio, f"frequency,rocof,{heading}", ["50,0,0x0000", "50,0,0x2000", "50,0,0x0800"])
    assert [part.stat for part in replayed(trio)[1]] == [0, 0x2000, 0x0800]


def test_a_pmu_that_has_moved_is_followed_with_no_frame_missed(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    with Changing() as before:
        stop(start(trio, f'slot = "site"\ndevices = ["{before.address}"]'))
    with Changing() as device:
        start(trio, f'slot = "site"\ndevices = ["{device.address}"]')
        with publishing(trio, "--rate", RATE) as address:
            with contextlib.closing(Estimator(address)) as client:
                sent = set()
                for north, _ in client.parts():
                    device.grow_at = device.grow_at or int(time.time() * RATE) + 2
                    if north.phasors[0] == 1000:
                        sent.add(client.times[-1])
                    if north.analogs == [7]:
                        break
        assert idcodes(trio) == {"North": 1, "South": 2}
    saved = rows(trio, "range", f"@{client.times[0] * 1000 - 1}", f"@{client.times[-1] * 1000}",
                 "--sensors", "North*")
    assert len(sent) == len(saved)


def test_a_host_whose_place_has_expired_is_served_again(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    trio("write", input='{"sensor": "a", "values": {"n": 1}}')
    with publishing(trio, "--rate", RATE, "--nominal-hz", 50, "--resume") as address:

        def is_served() -> bool:
            with contextlib.suppress(OSError), contextlib.closing(Estimator(address)) as client:
                return any(client.parts())
            return False

        eventually(is_served)
        left = f"@{time.time_ns() + 10**9}"
        eventually(lambda: "expired" in trio("at", left, expect=None).stderr)
        eventually(is_served)


@known_bug("a sensor with no frequency has NaN for FREQ under a good STAT", "part.stat")
def test_a_missing_frequency_is_not_good(trio: Cluster) -> None:
    load_at(trio, RATE, 1)
    _, [part] = replayed(trio, "--nominal-hz", 50)
    assert part.stat == ABSENT or not math.isnan(part.frequency)


def test_a_pmu_that_moves_and_changes_at_once_stays_one(trio: Cluster) -> None:
    with Changing() as before:
        stop(start(trio, f'slot = "site"\ndevices = ["{before.address}"]'))
    with Changing() as device:
        device.grown, device.grow_at = True, 1
        start(trio, f'slot = "site"\ndevices = ["{device.address}"]')
        assert idcodes(trio) == {"North": 1, "South": 2}


def test_a_twin_at_a_pmus_former_address_is_another_pmu(trio: Cluster) -> None:
    def run(**devices: Changing) -> None:
        entries = (f'{{ address = "{each.address}", name = "{name}" }}'
                   for name, each in devices.items())
        stop(start(trio, f'slot = "site"\ndevices = [{", ".join(entries)}]'))

    with Changing() as first, Changing() as second:
        run(east=first)
        run(east=second)
        run(east=second, west=first)
    assert sorted(idcodes(trio)) == ["east/North", "east/South", "west/North", "west/South"]


def test_a_relays_flags_are_no_stat(isolated: Cluster, bus: Publisher) -> None:
    frame = goose(NOON * 10**9, 1, breaker(True), 60_000)
    bus.report = lambda count: [frame] * (count % 400 == 0)
    Gateway(isolated, STATES + 'tags = { idcode = "9" }')
    eventually(lambda: picture(isolated, "now"))
    with publishing(isolated, "--rate", RATE, "--nominal-hz", 50) as address:
        with contextlib.closing(Estimator(address)) as client:
            assert next(client.parts())[0].stat == 0
