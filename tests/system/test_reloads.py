"""A reload is tried out before it applies, and makes no frame late."""

import pytest
from gateways import MakeDevice, assert_all_kept, sensors, wait_for_frames
from harness import Cluster, eventually
from pmu import Device
from site_gateway import Gateway


def entry(device: Device, more: str = "") -> str:
    return f'[[devices]]\naddress = "{device.address}"\n{more}\n'


@pytest.mark.parametrize("mistake", ['name = "east"\nclass = "defualt"', 'name = "twin"'],
                         ids=["class", "name"])
def test_a_file_that_would_end_a_recording_is_refused(trio: Cluster, make_device: MakeDevice,
                                                      mistake: str) -> None:
    device = make_device()
    twin = entry(make_device(), 'name = "twin"')
    gateway = Gateway(trio, entry(device) + twin)
    eventually(lambda: len(sensors(trio)) == 2 and gateway.log().count("sensor_admitted") == 2)
    assert gateway.reload(entry(device, mistake) + twin) == "reload_refused"
    wait_for_frames(device)
    assert_all_kept(trio, device, len(device.sent))
    assert gateway.stop()["lost"] == 0


def test_a_class_that_was_just_made_is_accepted(patient: Cluster, make_device: MakeDevice) -> None:
    device = make_device()
    gateway = Gateway(patient, entry(device))
    patient("dataset", "set", "live", "--class", "slow", "--lateness", "6s")
    assert gateway.reload(entry(device, 'class = "slow"')) == "reloaded"


def test_a_device_that_moves_may_not_take_its_neighbours_name(trio: Cluster,
                                                              make_device: MakeDevice) -> None:
    twin = entry(make_device(), 'name = "twin"')
    gateway = Gateway(trio, entry(make_device()) + twin)
    eventually(lambda: gateway.log().count("sensor_admitted") == 2)
    moved = make_device()
    assert gateway.reload(entry(moved, 'name = "twin"') + twin) == "reload_refused"
    assert gateway.reload(entry(moved) + twin) == "reloaded"


def test_a_named_device_keeps_its_renamed_sensor(trio: Cluster, make_device: MakeDevice) -> None:
    text = entry(make_device(), 'name = "bay"')
    former = Gateway(trio, text)
    eventually(lambda: "bay" in sensors(trio))
    trio("sensors", "bay", "--rename", "feeder")
    former.stop()
    later = Gateway(trio, text)
    eventually(lambda: "sensor_admitted" in later.log())
    assert list(sensors(trio)) == ["feeder"]


def test_a_new_tag_is_registered_once_the_directory_is_back(trio: Cluster,
                                                            make_device: MakeDevice) -> None:
    device = make_device()
    gateway = Gateway(trio, entry(device, 'name = "bay"'))
    eventually(lambda: "sensor_admitted" in gateway.log())
    for node in range(3):
        trio.kill(node)
    assert gateway.reload(entry(device, 'name = "bay"\ntags = { bay = "2" }')) == "reloaded"
    eventually(lambda: "admission_delayed" in gateway.log())
    trio.up()
    eventually(lambda: sensors(trio)["bay"]["tags"].get("bay") == "2")
