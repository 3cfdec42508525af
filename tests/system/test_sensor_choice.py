"""A PMU is recorded for as long as it has a sensor, and never in one that was another's."""

from gateways import MakeDevice, listing, sensors
from harness import Cluster, eventually
from pmu import Layout
from scripted_pmu import Scripted, data, magnitude
from site_gateway import Gateway, final_records


def test_a_retired_former_sensor_does_not_end_a_recording(trio: Cluster,
                                                          make_device: MakeDevice) -> None:
    device = make_device()
    gateway = Gateway(trio, listing(device))

    def change_to(layout: Layout) -> None:
        known = len(sensors(trio))
        device.state, device.hang_up = (layout, 0), True
        eventually(lambda: len(sensors(trio)) > known, 20)

    first = device.state[0]
    change_to(Layout(analogs=1))
    trio("sensors", "North", "--retire")
    trio("sensors", "North~2", "--rename", "feeder")
    change_to(Layout(analogs=2))
    change_to(first)
    assert gateway.stop()["retired"] == 0


def test_two_like_pmus_share_no_sensor_however_they_are_named(trio: Cluster) -> None:
    def heard() -> set[tuple[str, int]]:
        return {(each["sensor"], magnitude(each)) for each in final_records(trio, "--with-late")}

    with (Scripted(lambda number, _: data(number, (0, 1))) as one,
          Scripted(lambda number, _: data(number, (0, 2))) as two):
        gateway = Gateway(trio, listing(one))
        for count, names in (3, ["east", ""]), (4, ["east", "west"]), (6, ["west", "east"]):
            assert gateway.reload("".join(
                f'[[devices]]\naddress = "{pmu.address}"\n' + f'name = "{name}"\n' * bool(name)
                for pmu, name in zip((one, two), names))) == "reloaded"
            eventually(lambda: len(heard()) == count)
            assert len(dict(heard())) == count
