"""A gateway keeps to a device's scale, host and sensor, whatever comes between."""

import socket
import time

import pytest
from gateways import listing, number_of, sensors
from harness import Cluster, eventually, private_host
from nodes import paused
from pmu import RATE
from scripted_pmu import Pmu, Scripted, config, data, each_report, magnitude, report_now
from site_gateway import Gateway, final_records

VOLTS = 60_000


def test_a_device_may_change_between_its_configuration_and_its_first_frame(trio: Cluster) -> None:
    scales = iter([2])  # Its first answer is outdated as soon as it is given.
    with Scripted(lambda number, _: data(number, (0, VOLTS // 4)),
                  lambda: config(Pmu("North", 1, next(scales, 4)))) as device:
        gateway = Gateway(trio, listing(device))
        eventually(lambda: len(final_records(trio)) > RATE)
        totals = gateway.stop()

    assert set(map(magnitude, final_records(trio, "--with-late"))) == {VOLTS}
    assert totals["dropped_frames"] == 0


def test_a_device_that_describes_itself_only_before_it_starts_is_recorded(trio: Cluster) -> None:
    answers = iter([config(Pmu())])
    with Scripted(lambda number, _: data(number, (0, VOLTS)), lambda: next(answers, b"")) as device:
        gateway = Gateway(trio, listing(device))
        eventually(lambda: len(final_records(trio)) > RATE)
        sent = set(device.sent_on[0])
        time.sleep(0.5)
        gateway.stop()

    assert sent <= set(map(number_of, final_records(trio, "--with-late")))


class Fussy(Scripted):
    """Starts most of a second after its answer, and takes a request badly while it runs."""

    def __init__(self, on_request: str) -> None:
        self.on_request, self.starts_at = on_request, 0
        super().__init__(
            lambda number, _: data(number, (0, VOLTS)) if number >= self.starts_at else b"")

    def _config(self) -> bytes:
        if self._subscribers and self.on_request == "ignores":
            return b""
        self.hang_up = bool(self._subscribers) and self.on_request == "hangs up"
        self.starts_at = report_now() + RATE * 9 // 10
        return b"" if self.hang_up else config(Pmu())


@pytest.mark.parametrize("on_request", ["ignores", "hangs up", "starts again"])
def test_a_device_that_takes_a_request_badly_is_recorded(trio: Cluster, on_request: str) -> None:
    with Fussy(on_request) as device:
        Gateway(trio, listing(device))
        eventually(lambda: len(final_records(trio)) > 2 * RATE, 30)


def test_only_its_gateway_changes_a_pmus_rate_clock_and_tags(trio: Cluster) -> None:
    with Scripted(lambda number, _: data(number, (0, VOLTS))) as device:
        Gateway(trio, listing(device)).stop()
        before = sensors(trio)["North"]
        add = "sensors", "North", "--add", ",".join(each["name"] for each in before["channels"])
        for change in (("--tag", "site=north"), ("--tag", "idcode=9"), ("--free-running",),
                       ("--rate", "25")):
            assert "gateway's file" in trio(*add, *change, expect=1).stderr
        trio(*add, "--rate", RATE)
        Gateway(trio, listing(device)).stop()

    assert {name: each["tags"] for name, each in sensors(trio).items()} == {"North": before["tags"]}


def test_a_named_devices_pmu_keeps_its_sensor_as_others_come_and_go(trio: Cluster) -> None:
    pmus = [Pmu()]
    with Scripted(lambda number, _: data(number, *[(0, VOLTS)] * len(pmus)),
                  lambda: config(*pmus)) as device:
        text = f'devices = [{{ address = "{device.address}", name = "east" }}]'
        gateway = Gateway(trio, text)
        pmus.append(Pmu("South", 2))
        eventually(lambda: "east/South" in sensors(trio))
        gateway.stop()
        del pmus[0]
        Gateway(trio, text).stop()

    assert set(sensors(trio)) == {"east", "east/South"}


def test_pmus_of_one_idcode_keep_their_sensors_in_a_named_device(trio: Cluster) -> None:
    volts = {"North": 100, "South": 200}
    pmus = [Pmu("North")]
    with Scripted(lambda number, _: data(number, *[(0, volts[pmu.station]) for pmu in pmus]),
                  lambda: config(*pmus)) as device:
        text = f'devices = [{{ address = "{device.address}", name = "east" }}]'
        for stations in ["North"], ["North", "South"], ["South"]:
            pmus[:] = map(Pmu, stations)
            gateway, before = Gateway(trio, text), len(final_records(trio))
            eventually(lambda: len(final_records(trio)) > before + RATE)
            gateway.stop()

    assert {(row["sensor"], magnitude(row)) for row in final_records(trio)} == {
        ("east", 100), ("east/South", 200)}


def test_a_stray_host_shuts_no_device_out_of_a_start_in_an_outage(trio: Cluster) -> None:
    target = private_host(), 4713
    true, stray = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    stray.bind((private_host(), 0))
    senders = [true]

    def send(number: int) -> None:
        for each in senders:
            each.sendto(config(Pmu()), target)
            each.sendto(data(number, (0, VOLTS if each is true else 1)), target)

    text = f'devices = [{{ listen = "{target[0]}:{target[1]}" }}]'
    with true, stray, each_report(send):
        Gateway(trio, text).stop()
        senders = [stray, true]
        with paused(trio):
            gateway = Gateway(trio, text, wait=False)
            eventually(lambda: "cluster_unreachable" in gateway.log() or "sender_" in gateway.log())
            heard = set(range(report_now() + RATE, report_now() + 2 * RATE))
            time.sleep(3)
        gateway.wait_until_ready()
        gateway.stop()

    stored = final_records(trio, "--with-late")
    assert heard <= set(map(number_of, stored))
    assert set(map(magnitude, stored)) == {VOLTS}
