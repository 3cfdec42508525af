"""A trigger follows a PMU into the sensor that it gets when its channels change."""

import struct

import pytest
from gateways import MakeDevice, listing, sensors
from harness import Cluster, eventually
from nodes import dead
from pmu import Device, Layout, frame
from python_package import freezeframe as ff
from scripted_pmu import Pmu, Scripted, config, data
from site_gateway import Gateway
from test_retired_devices import await_records
from triggering import add, await_firings, await_warning, listed, pulse
from usage import group_of, nanos, record, write


def record_once(cluster: Cluster, device: Device) -> None:
    gateway = Gateway(cluster, listing(device))
    await_records(cluster, "North")
    gateway.stop()


def change_channels(cluster: Cluster, device: Device) -> None:
    device.state = (Layout(analogs=1), 0)
    Gateway(cluster, listing(device))


def fired(cluster: Cluster) -> set[str]:
    return {each["sensor"] for each in listed(cluster)["firings"]}


@pytest.mark.parametrize("name, glob, successor", [("North", "North", "North~2"),
                                                   ("feeder", "feed??", "North")])
def test_a_trigger_follows_a_pmu_whose_channels_change(
        patient: Cluster, make_device: MakeDevice, name: str, glob: str, successor: str) -> None:
    device = make_device()
    record_once(patient, device)
    patient("sensors", "North", "--rename", name)
    add(patient, "frequency > 1", "0s", "0s", "--sensors", glob)
    change_channels(patient, device)
    eventually(lambda: successor in fired(patient))


def test_so_does_its_reference(patient: Cluster, make_device: MakeDevice) -> None:
    def fires() -> bool:
        write(patient, record("meter", 0), record("meter", 9))
        return "meter" in fired(patient)

    device = make_device()
    record_once(patient, device)
    write(patient, record("meter", 0))
    add(patient, 'v + 0 * of("North", frequency) > 5', "0s", "0s", "--sensors", "meter")
    change_channels(patient, device)
    await_records(patient, "North~2")
    eventually(fires)


def test_one_that_names_a_pmu_fires_while_another_group_is_down(
        cluster: Cluster, make_device: MakeDevice) -> None:
    cluster("replace", "--after", "never")
    cluster("dataset", "set", "live", "--lateness", "2s")
    cluster("sensors", "meter", "--add", "v")
    cluster("sensors", "busy", "--add", "v", "--rate", 1000)
    cluster("sensors", "busy", "--move-to", 1)
    Gateway(cluster, listing(make_device()))
    await_records(cluster, "North")
    assert [group_of(cluster, name) for name in ("meter", "busy", "North")] == [0, 1, 0]
    add(cluster, "v > 5", "0s", "0s", "--sensors", "North", "--sensors", "meter")
    with dead(cluster, 3, 4, 5):
        stamps = [pulse(cluster, "meter")]
        await_firings(cluster, stamps)
    stamps.append(pulse(cluster, "meter"))
    eventually(lambda: nanos(listed(cluster)["checked_through"]) >= nanos(stamps[-1]))
    await_firings(cluster, stamps)


def namesakes(millihertz: list[int]) -> Scripted:
    """A PMU for each deviation, all of one name and IDCODE. The last has a channel of its own."""
    def report(number: int, _: int) -> bytes:
        blocks = [struct.pack(">HHhhh", 0, 1, 0, each, 0) for each in tuple(millihertz)]
        return frame(0, b"".join(blocks), number)

    def describe() -> bytes:
        first, _, rest = config(*(Pmu() for _ in millihertz))[14:-2].rpartition(b"VA")
        return frame(3, first + b"VB" + rest)

    return Scripted(report, describe)


@pytest.mark.parametrize("where, sensor", [("frequency > 50.5", "North"),
                                           ('v > 0 and of("North", frequency) > 50.5', "meter")])
def test_a_pmu_of_the_same_name_beside_it_is_another(trio: Cluster, where: str,
                                                     sensor: str) -> None:
    def fires() -> bool:
        write(trio, record("meter", 0), record("meter", 1))
        return bool(fired(trio))

    millihertz = [0, 0]
    trio("dataset", "set", "live", "--lateness", "2s")
    with namesakes(millihertz) as device:
        Gateway(trio, listing(device))
        await_records(trio, "North~2")
        add(trio, where, "0s", "0s", "--sensors", sensor)
        millihertz[:] = [1000, 1000 if sensor == "North" else 0]
        eventually(fires)
    assert fired(trio) == {sensor}


def test_so_it_stays_once_the_first_has_gone(trio: Cluster) -> None:
    millihertz = [0, 1000]
    trio("dataset", "set", "live", "--lateness", "2s")
    with namesakes(millihertz) as device:
        gateway = Gateway(trio, listing(device))
        await_records(trio, "North~2")
        gateway.stop()
        del millihertz[0]
        Gateway(trio, listing(device))
        await_records(trio, "North~2")
        add(trio, 'v > 5 or v > 0 and of("North", frequency) > 50.5', "0s", "0s",
            "--sensors", "meter")
        last = write(trio, *(record("meter", value) for value in (0, 1, 0, 9)))[-1]["stamp"]
        eventually(lambda: fired(trio))
    assert [each["stamp"] for each in listed(trio)["firings"]] == [last]


def sending(names: list[bytes]) -> Scripted:
    """A PMU for each channel's name, all of one name and IDCODE."""
    def describe() -> bytes:
        body = config(*(Pmu() for _ in names))[14:-2]
        for name in names:
            body = body.replace(b"VA", name, 1)
        return frame(3, body)

    return Scripted(lambda number, _: data(number, *[(0, 1)] * len(names)), describe)


@pytest.mark.parametrize("configs, tags", [
    (["V1", "V2", "V1", "V3"], [{}, {"follows_sensor": "0"}, {"follows_sensor": "0"}]),
    (["V1 V2", "V1 V3"], [{}, {}, {"follows_sensor": "1"}]),
    (["V1 V2", "V3"], [{}, {}, {}]),
    (["V1", "V2 V3"], [{}, {}, {}]),
    (["V1", "V2", "V1 V2"], [{"beside_sensors": "1"}, {"follows_sensor": "0"}])])
def test_a_gateway_records_a_succession_only_where_it_can_tell(
        trio: Cluster, configs: list[str], tags: list[dict[str, str]]) -> None:
    def kinship() -> list[dict[str, str]]:
        return [{key: value for key, value in each["tags"].items() if "_sensor" in key}
                for each in sensors(trio).values()]

    names: list[bytes] = []
    with sending(names) as device:
        for each in configs:
            names[:] = each.encode().split()
            gateway = Gateway(trio, listing(device))
            eventually(lambda: gateway.log().count("sensor_admitted") == len(names))
            if each is configs[-1]:
                eventually(lambda: len(kinship()) == len(tags) and kinship()[0] == tags[0])
            gateway.stop()
    assert kinship()[1:] in (tags[1:], [{**tags[1], "beside_sensors": "0"}])


def record_each(cluster: Cluster, device: Scripted, names: list[bytes], *configs: str) -> None:
    """A run of the gateway for each configuration. Each has a new sensor."""
    for each in configs:
        names[:] = each.encode().split()
        before = set(sensors(cluster))
        gateway = Gateway(cluster, listing(device))
        for name in eventually(lambda: set(sensors(cluster)) - before):
            await_records(cluster, name)
        gateway.stop()


def untag(cluster: Cluster, name: str) -> None:
    """Leaves a successor as a gateway of 0.8.0 makes it."""
    sensor = sensors(cluster)[name]
    del sensor["tags"]["follows_sensor"]
    with ff.connect(cluster.file).writer() as writer:
        writer.declare(name, {each["name"]: each["type"] for each in sensor["channels"]},
                       units={each["name"]: each["unit"] for each in sensor["channels"]},
                       tags=sensor["tags"])
    assert "follows_sensor" not in sensors(cluster)[name]["tags"]


def test_a_gateway_tags_the_successors_that_an_earlier_release_made(trio: Cluster) -> None:
    names: list[bytes] = []
    with sending(names) as device:
        record_each(trio, device, names, "V1", "V2", "V3")
        untag(trio, "North~2")
        untag(trio, "North~3")
        add(trio, "frequency > 50.5", "0s", "0s", "--sensors", "North")
        await_warning(trio, "'North' has ended, and it does not follow 'North~")
        device.report = lambda number, _: frame(
            0, struct.pack(">HHhhh", 0, 1, 0, 1000 * (number % 50 == 0), 0), number)
        Gateway(trio, listing(device))
        eventually(lambda: "North~3" in fired(trio))
    assert [each["tags"].get("follows_sensor") for each in sensors(trio).values()] == [
        None, "0", "1"]
    await_warning(trio, "it has followed 'North~3' only since")


@pytest.mark.parametrize("where, sensor, word", [
    ("frequency > 1", "North", "its id"), ('v > of("North", frequency)', "meter", "none")])
def test_status_names_a_trigger_whose_successor_nobody_can_tell(trio: Cluster, where: str,
                                                                sensor: str, word: str) -> None:
    names: list[bytes] = []
    write(trio, record("meter", 0))
    with sending(names) as device:
        record_each(trio, device, names, "V1 V2")
        add(trio, where, "0s", "0s", "--sensors", sensor)
        names[:] = [b"V2"]
        gateway = Gateway(trio, listing(device))
        await_warning(trio, "'North' has ended, and it does not follow 'North~2'")
        assert "follows_sensor" not in sensors(trio)["North~2"]["tags"]
        word = str(sensors(trio)["North"]["id"]) if word == "its id" else word
        gateway.reload(f'devices = [{{ address = "{device.address}", '
                       f'tags = {{ follows_sensor = "{word}" }} }}]')
        eventually(lambda: "does not follow" not in trio("status").stdout)
