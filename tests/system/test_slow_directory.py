"""A gateway starts, and follows the catalogue, though the directory is far or has been silent."""

import time

from gateways import MakeDevice, listing, stored
from harness import Cluster, eventually
from nodes import paused
from site_gateway import Gateway
from slow_links import from_afar


def test_a_gateway_starts_far_from_the_directory_and_hears_of_changes(
        trio: Cluster, make_device: MakeDevice) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    with from_afar(trio, round_trip_s=0.4) as file:
        gateway = Gateway(trio, listing(make_device()), wait=False,
                          env={"FREEZEFRAME_CLUSTER": str(file)})
        eventually(lambda: "sensor_admitted" in gateway.log())
        trio("sensors", "North", "--retire")
        eventually(lambda: "sensor_retired" in gateway.log())


def test_a_retirement_is_followed_after_a_start_without_the_directory(
        trio: Cluster, make_device: MakeDevice) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    text = listing(make_device())
    gateway = Gateway(trio, text)
    eventually(lambda: stored(trio, "North"))
    with paused(trio, 0, 1):
        gateway.kill()
        gateway = Gateway(trio, text, wait=False)
        eventually(lambda: "sensor_admitted" in gateway.log())
        time.sleep(1)
    trio("sensors", "North", "--retire")
    eventually(lambda: "sensor_retired" in gateway.log())
