"""A retired sensor stops the recording of its own device, under any name, and of no other."""

import re

import pytest
from gateways import MakeDevice, listing, sensors
from harness import Cluster, eventually
from pmu import Layout
from site_gateway import Gateway
from usage import now, rows


def await_records(cluster: Cluster, sensor: str) -> None:
    since = now()
    eventually(lambda: sensor in {each["sensor"] for each in
                                  rows(cluster, "range", since, "now", "--with-late")}, 30)


def test_a_pmu_that_is_set_back_while_its_gateway_is_off_is_recorded(
        trio: Cluster, make_device: MakeDevice) -> None:
    device = make_device()
    for layout, sensor in (Layout(), "North"), (Layout(analogs=1), "North~2"):
        device.state = (layout, 0)
        gateway = Gateway(trio, listing(device))
        await_records(trio, sensor)
        gateway.stop()
    trio("sensors", "North", "--retire")
    device.state = (Layout(), 0)
    Gateway(trio, listing(device), wait=False)
    await_records(trio, "North~3")


@pytest.mark.parametrize("analogs", [(0, 1, 0), (0, 1, 0, 1)], ids=str)
def test_a_pmu_that_went_back_to_a_sensor_is_retired_with_it(
        trio: Cluster, make_device: MakeDevice, analogs: tuple[int, ...]) -> None:
    def start(count: int) -> Gateway:
        device.state = (Layout(analogs=count), 0)
        return Gateway(trio, listing(device), wait=False)

    device, names = make_device(), ["North", "North~2"]
    for turn, count in enumerate(analogs):
        gateway = start(count)
        await_records(trio, names[count])
        eventually(lambda: turn < 2 or "returns" in sensors(trio)[names[count]]["tags"])
        gateway.stop()
    trio("sensors", names[analogs[-1]], "--retire")
    gateway = start(analogs[-1])
    eventually(lambda: re.search('"sensor_(retired|admitted)"', gateway.log()))
    assert '"sensor_admitted"' not in gateway.log()


def test_a_retired_pmus_twin_at_another_gateway_is_recorded(
        trio: Cluster, make_device: MakeDevice) -> None:
    text = listing(make_device())
    west = Gateway(trio, 'slot = "west"\n' + text, "west")
    await_records(trio, "North")
    west.stop()
    trio("sensors", "North", "--retire")
    Gateway(trio, 'slot = "east"\n' + text, "east", wait=False)
    await_records(trio, "North~2")


def test_a_renamed_sensor_stays_retired(trio: Cluster, make_device: MakeDevice) -> None:
    def outcome(gateway: Gateway, admissions: int) -> str:
        log = gateway.log()
        return ("admitted" if log.count('"sensor_admitted"') > admissions
                else "retired" if '"sensor_retired"' in log else "")

    text = listing(make_device(station="Bay"))
    first = Gateway(trio, text)
    eventually(lambda: outcome(first, 0))
    trio("sensors", "Bay", "--rename", "feeder")
    trio("sensors", "feeder", "--retire")
    assert eventually(lambda: outcome(first, 1)) == "retired"
    first.stop()
    second = Gateway(trio, text)
    eventually(lambda: '"sensor_retired"' in second.log())
    trio("sensors", "feeder", "--restore")
    since = now()
    records = eventually(lambda: rows(trio, "range", since, "now", "--with-late"))
    assert {each["sensor"] for each in records} == {"feeder"}
