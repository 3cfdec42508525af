"""Two gateways hear one device, as while one is replacing the other."""

import socket
import time

from gateways import listing, sensors
from harness import Cluster, eventually
from nodes import paused
from scripted_pmu import PERIOD_NS, Counting
from site_gateway import Gateway, final_records, late_log
from usage import nanos


class Selective(Counting):
    """Its first listener can be made to miss frames."""

    first: object = None
    to_miss = 0

    def _send(self, client: socket.socket | tuple[str, int], data: bytes) -> None:
        self.first = self.first or client
        if self.to_miss and client is self.first:
            self.to_miss -= 1
        else:
            super()._send(client, data)


def test_the_second_logs_the_frames_that_only_it_hears(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    device = Selective()
    try:
        Gateway(trio, 'slot = "old"\n' + listing(device), name="old")
        Gateway(trio, 'slot = "new"\n' + listing(device), name="new")
        eventually(lambda: "stops writing" in trio("status", expect=None).stdout)
        start = len(device.sent)
        device.to_miss = 16
        eventually(lambda: len(device.sent) > start + 20)
        wanted = {report * PERIOD_NS for report in device.sent[start:start + 20]}
        eventually(lambda: wanted <= {nanos(each["time"])
                                      for each in final_records(trio) + late_log(trio)})
    finally:
        device.close()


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


def test_either_goes_on_alone_after_they_have_taken_turns(trio: Cluster,
                                                          counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")

    def start(slot: str) -> Gateway:
        gateway = Gateway(trio, f'slot = "{slot}"\n' + listing(counting), name=slot)
        eventually(lambda: sensors(trio)["North"]["tags"]["gateway"] == slot)
        return gateway

    for gateway in [start("old"), start("new"), start("third")]:
        gateway.stop()
    for slot in ("old", "new"):
        start(slot).stop()
    assert list(sensors(trio)) == ["North"]
