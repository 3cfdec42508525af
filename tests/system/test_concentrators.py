"""What happens to one PMU of a concentrator does nothing to another's records."""

import pytest
from gateways import sensors
from harness import Cluster, eventually
from known_bugs import known_bug
from pmu import CHANGING, RATE
from scripted_pmu import Pmu, Scripted, config, data, magnitude
from site_gateway import Gateway
from test_retired_devices import await_records
from usage import archived, rows

FIRST = 1_700_000_000 * RATE


@pytest.mark.parametrize("volts_per_bit", [1, 3])
def test_an_early_configuration_costs_only_its_own_pmus_frames(trio: Cluster,
                                                               volts_per_bit: int) -> None:
    def frames(first: int, stat: int) -> bytes:
        return b"".join(data(FIRST + first + n, (stat, 10), (0, 7)) for n in range(10))

    new = config(Pmu(volts_per_bit=volts_per_bit, changes=1), Pmu("South", 2))
    (path := trio.dir / "a.bin").write_bytes(
        config(Pmu(), Pmu("South", 2)) + frames(0, 0) + frames(10, CHANGING) + new
        + frames(20, CHANGING) + frames(30, 0) + new)
    trio("import", path, "--dataset", "a")
    found = {name: [magnitude(each) for each in archived(trio, "a") if each["sensor"] == name]
             for name in ("North", "South")}
    assert found == {"North": [10] * 40 if volts_per_bit == 1 else [10] * 20 + [30] * 10,
                     "South": [7] * 40}


def test_the_last_of_two_twins_does_not_go_on_in_the_others_sensor(trio: Cluster) -> None:
    def found() -> set[tuple[str, int]]:
        return {(each["sensor"], magnitude(each))
                for each in rows(trio, "range", "@1", "now", "--with-late")}

    volts = [230, 69]
    with Scripted(lambda number, _: data(number, *((0, each) for each in volts)),
                  lambda: config(*[Pmu()] * len(volts))) as device:
        Gateway(trio, f'devices = ["{device.address}"]')
        eventually(found)
        volts = [69]
        eventually(lambda: len(found()) > 1)
    assert found() == {("North", 230), ("North~2", 69)}


def carrying(pmus: list[Pmu]) -> Scripted:
    """Each PMU's magnitude is its id."""
    return Scripted(lambda number, _: data(number, *((0, each.id) for each in pmus)),
                    lambda: config(*pmus))


@pytest.mark.parametrize("has_word, idcode", [(False, 2), (True, 2), (False, 1)])
def test_a_pmu_that_changes_its_concentrator_is_recorded(trio: Cluster, has_word: bool,
                                                         idcode: int) -> None:
    east, west = [Pmu("A", 1), Pmu("B", idcode)], [Pmu("C", 3)]
    with carrying(east) as one, carrying(west) as two:
        word = f', formerly = "{one.address}"' * has_word
        Gateway(trio, f'devices = ["{one.address}", {{ address = "{two.address}"{word} }}]')
        await_records(trio, "B")
        west.append(east.pop())
        name = "B" if has_word else "B~2"
        eventually(lambda: sensors(trio).get(name, {}).get("tags", {}).get("device", "")
                   .endswith(two.address))
        await_records(trio, name)
    assert set(sensors(trio)) == {"A", "B", "C", name}


@known_bug("a PMU that changes its concentrator goes on as NAME~2", '== {"A", "B", "C"}')
def test_it_keeps_its_sensor_without_the_operators_word(trio: Cluster) -> None:
    east, west = [Pmu("A", 1), Pmu("B", 2)], [Pmu("C", 3)]
    with carrying(east) as one, carrying(west) as two:
        Gateway(trio, f'devices = ["{one.address}", "{two.address}"]')
        await_records(trio, "B")
        west.append(east.pop())
        eventually(lambda: sum(each["tags"]["device"].endswith(two.address)
                               for each in sensors(trio).values()) == 2)
    assert set(sensors(trio)) == {"A", "B", "C"}


def test_a_pmu_that_was_kept_apart_stays_apart_at_a_new_address(trio: Cluster) -> None:
    east, west = [Pmu("A", 1), Pmu("B", 2)], [Pmu("C", 3)]
    with carrying(east) as one, carrying(west) as two:
        gateway = Gateway(trio, f'slot = "site"\ndevices = ["{one.address}", "{two.address}"]')
        await_records(trio, "B")
        west.append(east.pop())
        await_records(trio, "B~2")
        gateway.stop()
    with carrying(west) as moved:
        Gateway(trio, f'slot = "site"\ndevices = ["{moved.address}"]')
        [name] = eventually(lambda: [
            name for name, each in sensors(trio).items()
            if name.startswith("B") and each["tags"]["device"].endswith(moved.address)])
    assert name != "B"


def test_it_stays_retired_once_its_former_device_is_not_listed(trio: Cluster) -> None:
    east, west = [Pmu("A", 1), Pmu("B", 2)], [Pmu("C", 3)]
    with carrying(east) as one, carrying(west) as two:
        gateway = Gateway(trio, f'slot = "site"\ndevices = ["{one.address}", "{two.address}"]')
        await_records(trio, "B")
        west.append(east.pop())
        await_records(trio, "B~2")
        gateway.stop()
        trio("sensors", "B~2", "--retire")
        before = sensors(trio)["B"]["tags"]
        Gateway(trio, f'slot = "site"\ndevices = ["{two.address}"]')
        await_records(trio, "C")
        assert sensors(trio)["B"]["tags"] == before


def test_a_named_concentrator_that_has_grown_keeps_its_sensors_as_it_moves(trio: Cluster) -> None:
    for pmus in [Pmu("A", 1)], [Pmu("A", 1), Pmu("B", 2)]:
        with carrying(pmus) as device:
            gateway = Gateway(trio, 'slot = "site"\n'
                              f'devices = [{{ address = "{device.address}", name = "east" }}]')
            await_records(trio, "east")
            gateway.stop()
    assert set(sensors(trio)) == {"east", "east/B"}
