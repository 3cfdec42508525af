"""A trigger follows a PMU into the sensor that it gets when its channels change."""

import pytest
from gateways import MakeDevice, listing
from harness import Cluster, eventually
from pmu import Device, Layout
from site_gateway import Gateway
from test_retired_devices import await_records
from triggering import add, listed
from usage import record, write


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
