"""Open bugs that concern devices. Each is in the README's known issues."""

from gateways import MakeDevice, listing
from harness import Cluster, eventually
from known_bugs import known_bug
from pmu import Layout
from site_gateway import Gateway
from test_retired_devices import await_records
from triggering import add, listed


@known_bug("a trigger that names a PMU's sensor does not follow it to NAME~2", '["firings"]')
def test_a_trigger_follows_a_pmu_whose_channels_change(patient: Cluster,
                                                       make_device: MakeDevice) -> None:
    device = make_device()
    gateway = Gateway(patient, listing(device))
    await_records(patient, "North")
    gateway.stop()
    add(patient, "frequency > 1", "0s", "0s", "--sensors", "North")
    device.state = (Layout(analogs=1), 0)
    Gateway(patient, listing(device))
    await_records(patient, "North~2")
    eventually(lambda: listed(patient)["firings"], 3)
