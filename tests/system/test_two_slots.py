"""Two gateways hear one device, as while one is replacing the other."""

import time

from gateways import listing, sensors
from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import paused
from scripted_pmu import Counting
from site_gateway import Gateway


@known_bug("a gateway that holds a sensor for its spool sees no records of the other's")
def test_a_restart_in_an_outage_does_not_split_the_sensor(trio: Cluster,
                                                          counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    text = 'slot = "old"\n' + listing(counting)
    old = Gateway(trio, text, name="old")
    Gateway(trio, 'slot = "new"\n' + listing(counting), name="new")
    eventually(lambda: sensors(trio)["North"]["tags"]["gateway"] == "new")
    time.sleep(1.5)  # The old one hears of that.
    with paused(trio):
        time.sleep(1)
        assert old.stop()["kept"] > 0
        old = Gateway(trio, text, name="old", wait=False)
        time.sleep(3)
    eventually(lambda: "sensor_admitted" in old.log())
    assert list(sensors(trio)) == ["North"]


@known_bug("a gateway that only heard a sensor for a while leaves it tagged as its own")
def test_nor_does_one_after_the_other_has_gone(trio: Cluster, counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    text = 'slot = "old"\n' + listing(counting)
    old = Gateway(trio, text, name="old")
    new = Gateway(trio, 'slot = "new"\n' + listing(counting), name="new")
    eventually(lambda: sensors(trio)["North"]["tags"]["gateway"] == "new")
    new.stop()
    old.stop()
    old = Gateway(trio, text, name="old", wait=False)
    eventually(lambda: "sensor_admitted" in old.log())
    assert list(sensors(trio)) == ["North"]
