"""A device is asked for the CFG-3 that has its scales, however it takes that."""

import contextlib
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from gateways import assert_all_kept, listing, sensors, wait_for_frames
from harness import Cluster, eventually, private_host
from pmu import CHANGING, RATE, Device, frame
from site_gateway import Gateway, final_records, late_log

Client = socket.socket | tuple[str, int]
KILOVOLTS_132 = 132_000


class Scaled(Device):
    """Sends 132 kV as a float over `scale`, which only its CFG-3 says."""

    def __init__(self, manner: str = "answers", scale: float = 2000, station: str = "ELM") -> None:
        self.manner, self.scale, self.long_station = manner, scale, station
        self.stat = 0
        self.requests = 0  # For a CFG-3.
        super().__init__(private_host(), 4712, station[:16])

    def _config(self) -> bytes:
        return frame(3, struct.pack(">IH16s5H16sIHHh", 10**6, 1,
                                    self.long_station.encode().ljust(16), 7, 15, 1, 0, 0,
                                    b"V1".ljust(16), 0, 1, 0, RATE))

    def _config3(self, scale: float, phasors: int = 1) -> bytes:
        station = self.long_station.encode()
        return (struct.pack(">HIHB", 0, 10**6, 1, len(station)) + station
                + struct.pack(">H16x4H", 7, 15, phasors, 0, 0) + b"\2V1" * phasors
                + struct.pack(">HBBff", 0, 1, 0, scale, 0) * phasors
                + struct.pack(">21xHHh", 1, 0, RATE))

    def _asked_for_config3(self, client: Client) -> None:
        self.requests += 1
        answer = frame(5, self._config3(self.scale))
        if self.manner == "hangs up" or (self.manner, self.requests) == ("hangs up once", 1):
            assert isinstance(client, socket.socket)
            self._drop(client)
        elif self.manner == "hangs up slowly":
            threading.Timer(0.2, lambda: setattr(self, "hang_up", True)).start()
        elif self.manner == "is slow":
            threading.Timer(0.8, self._send, (client, answer)).start()
        elif self.manner == "is slow and must be sending":
            if client in self._subscribers:
                time.sleep(0.4)  # It is busy, and takes no other command.
                self._send(client, answer)
        elif self.manner == "cuts it short":
            self._send(client, frame(5, self._config3(2000)[:-9]))
        elif self.manner == "damages it":
            self._send(client, answer[:-1] + bytes([answer[-1] ^ 1]))
        elif self.manner == "describes another":
            self._send(client, frame(5, self._config3(2000, phasors=2)))
        elif self.manner == "gives no factor":
            self._send(client, frame(5, self._config3(0)))
        elif self.manner == "gives a CFG-2":
            self._send(client, self._config())
        elif self.manner != "ignores it" and (self.manner, self.requests) != ("misses one", 1):
            self._send(client, answer)

    def _report(self, number: int) -> None:
        body = struct.pack(">H4f", self.stat, KILOVOLTS_132 / self.scale, 1, 50, 0)
        for client in self._subscribers:
            self._send(client, frame(0, body, number))
        if self._subscribers:
            self.sent.append(number)


@pytest.fixture
def make_scaled() -> Iterator[Callable[..., Scaled]]:
    made: list[Scaled] = []

    def make(*args: Any, **more: Any) -> Scaled:
        made.append(Scaled(*args, **more))
        return made[-1]

    yield make
    for device in made:
        device.close()


def volts(cluster: Cluster, sensor: str = "*") -> set[int]:
    return {round(each["values"]["V1.mag"])
            for each in final_records(cluster, "--with-late", "--sensors", sensor)}


SCALED = [("tcp", "answers"), ("tcp", "is slow"), ("tcp", "hangs up once"), ("udp", "answers"),
          ("udp", "misses one"), ("tcp", "is slow and must be sending")]
UNSCALED = [("udp", "ignores it")] + [("tcp", manner) for manner in (
    "ignores it", "hangs up", "hangs up slowly", "cuts it short", "damages it", "describes another",
    "gives no factor", "gives a CFG-2")]


def test_every_frame_is_kept_with_its_true_value(trio: Cluster,
                                                 make_scaled: Callable[..., Scaled]) -> None:
    cases = [(*case, 2000) for case in SCALED] + [(*case, 1) for case in UNSCALED]
    devices = {f"{scheme} {manner}".replace(" ", "-"): (scheme, make_scaled(manner, scale))
               for scheme, manner, scale in cases}
    text = "".join(f'[[devices]]\naddress = "{scheme}://{device.address}"\nname = "{name}"\n'
                   for name, (scheme, device) in devices.items())
    gateway = Gateway(trio, text)
    for name, (_, device) in devices.items():
        eventually(lambda: name in sensors(trio))
        assert_all_kept(trio, device, len(device.sent), name)
        assert volts(trio, name) == {KILOVOLTS_132}, name
    assert set(sensors(trio)) == set(devices)
    assert gateway.stop()["dropped_frames"] == 0


@pytest.mark.parametrize("scheme, manner, frame_name", [
    ("tcp", "answers", "CFG-3"), ("udp", "misses one", "CFG-3"), ("tcp", "ignores it", "CFG-2"),
    ("tcp", "hangs up", "CFG-2")])
def test_probe_asks_too(trio: Cluster, make_scaled: Callable[..., Scaled], scheme: str,
                        manner: str, frame_name: str) -> None:
    device = make_scaled(manner)
    report = trio.json("probe", f"{scheme}://{device.address}", "--seconds", "0.2", "--json")
    assert report["configuration"] == frame_name
    assert ("cfg = 2" in report["settings"]) == (manner == "hangs up")


def test_a_change_that_only_the_cfg3_shows_is_followed(trio: Cluster,
                                                       make_scaled: Callable[..., Scaled]) -> None:
    device = make_scaled(scale=1)
    gateway = Gateway(trio, f'devices = ["{device.address}"]')
    for scale in (2000, 4000):
        device.stat = CHANGING
        wait_for_frames(device, 5)
        with device.between_reports:
            device.stat, device.scale = 0, scale
        wait_for_frames(device)
    assert gateway.stop()["dropped_frames"] == 0
    assert volts(trio) == {KILOVOLTS_132}
    assert len(final_records(trio, "--with-late")) >= len(device.sent) - RATE // 5


def test_a_device_that_lacks_it_is_not_waited_for_again(trio: Cluster,
                                                        make_scaled: Callable[..., Scaled]) -> None:
    device = make_scaled("ignores it", 1)
    text = f'devices = ["{device.address}"]'
    for logs_it in (True, False):
        gateway = Gateway(trio, text)
        gateway.stop()
        assert ("no_cfg3" in gateway.log()) == logs_it


@pytest.mark.parametrize("scheme", ["tcp", "udp"])
def test_the_first_wait_for_it_makes_no_frames_late(
        trio: Cluster, make_scaled: Callable[..., Scaled], scheme: str) -> None:
    """As with any device, the frames that come before its sensor exists may be late."""
    device = make_scaled("ignores it", 1)
    gateway = Gateway(trio, f'devices = ["{scheme}://{device.address}"]')
    assert_all_kept(trio, device, len(device.sent), "ELM")
    assert gateway.stop()["missing_frames"] == 0
    assert len(late_log(trio)) < RATE


def record_by_cfg2_and_then_by_default(cluster: Cluster, device: Scaled) -> None:
    """With `cfg = 2` a gateway does what 0.6.0 did by default."""
    Gateway(cluster, f'devices = [{{ address = "{device.address}", cfg = 2 }}]').stop()
    assert device.requests == 0
    Gateway(cluster, f'devices = ["{device.address}"]').stop()
    assert device.requests > 0


def test_longer_names_do_not_split_a_sensor(trio: Cluster,
                                            make_scaled: Callable[..., Scaled]) -> None:
    record_by_cfg2_and_then_by_default(trio, make_scaled(scale=1, station="Elm Street Substation"))
    assert list(sensors(trio)) == ["Elm Street Subst"]


def test_unscaled_values_stay_apart_and_are_in_doubt(
        trio: Cluster, make_scaled: Callable[..., Scaled]) -> None:
    record_by_cfg2_and_then_by_default(trio, make_scaled())
    assert (volts(trio, "ELM"), volts(trio, "ELM~2")) == ({66}, {KILOVOLTS_132})
    assert "may have wrong values" in trio("at", "now", "--sensors", "ELM").stderr
    assert "may have wrong values" not in trio("at", "now", "--sensors", "ELM~2").stderr


class AnswersWhileItSends(Device):
    """Its phasor is an integer, and only its CFG-3 says that the angle is 0.25 rad too great."""

    def _asked_for_config3(self, client: Client) -> None:
        if client in self._subscribers:
            body = self.state[0].config3()[14:-2]
            self._send(client, frame(5, body.replace(struct.pack(">ff", 1, 0),
                                                     struct.pack(">ff", 1, 0.25))))


def test_a_device_of_integers_is_asked_again_once_it_sends(trio: Cluster) -> None:
    with contextlib.closing(AnswersWhileItSends(private_host(), 4712)) as device:
        gateway = Gateway(trio, listing(device))
        wait_for_frames(device)
        gateway.stop()
    assert final_records(trio, "--with-late")[-1]["values"]["VA.angle"] == pytest.approx(-1.75)
