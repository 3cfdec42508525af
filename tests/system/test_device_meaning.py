"""A device's values, times and identity reach the store as it meant them."""

import struct
import time
from datetime import datetime

from gateways import (MakeDevice, checking, kept, listing, metric, number_of, sensors, start, stop,
                      stored, wait_for_frames, with_metrics)
from harness import Cluster, eventually, private_host
from pmu import RATE, SYNC_LOST, Layout, frame

WITHIN_1_US = 4  # As a frame's time quality.
STAT_WITHIN_10_MS = SYNC_LOST | 6 << 6


class Counting(Layout):
    """Its analog is the integer 3, and not a float."""

    FORMATS = struct.pack(">4H", 0b0101, 1, 1, 0), struct.pack(">4H", 0b0001, 1, 1, 0)

    def config(self) -> bytes:
        return frame(3, super().config()[14:-2].replace(*self.FORMATS))

    def config3(self) -> bytes:
        return frame(5, super().config3()[14:-2].replace(*self.FORMATS))

    def data(self, number: int, stat: int = 0, quality: int = 0) -> bytes:
        return frame(0, super().data(number, stat)[14:-6] + struct.pack(">h", 3), number, quality)


def test_a_clock_is_held_to_its_bound_and_its_delay_is_no_offset(patient: Cluster,
                                                                 make_device: MakeDevice) -> None:
    devices = [make_device(station=name, delay=0.04) for name in ("Locked", "Frame", "Stat")]
    devices[1].quality = WITHIN_1_US
    devices[2].state = (Layout("Stat"), STAT_WITHIN_10_MS)
    gateway = start(patient, listing(*devices))
    eventually(lambda: all(each["clock"]["delay_ns"] for each in sensors(patient).values()))
    clocks = {name: each["clock"] for name, each in sensors(patient).items()}
    stop(gateway)
    for name, bound in [("Locked", None), ("Frame", 1_000), ("Stat", 10_000_000)]:
        assert (clocks[name]["offset_ns"], clocks[name]["uncertainty_ns"]) == (0, bound)
        assert clocks[name]["delay_ns"] >= 39_000_000
        records = stored(patient, name)
        assert records and all(record["stamp"] == record["time"] for record in records)
        assert all(("unlocked" in record["flags"]) == bool(bound) for record in records)


def test_what_only_a_cfg3_says_applies_when_it_follows_a_cfg2(patient: Cluster,
                                                              make_device: MakeDevice) -> None:
    device, here = make_device(), private_host()
    device.state, device.config3_too = (Layout(analogs=1), 0), True
    device.data_to, device.unasked = (here, 4713), True
    stop(start(patient, f'devices = [{{ listen = "{here}" }}]'))
    [(name, sensor)] = sensors(patient).items()
    channels = {channel["name"]: channel for channel in sensor["channels"]}
    assert [channels[each]["unit"] for each in ("VA.mag", "VA.angle")] == ["V", "rad"]
    assert (channels["VA.mag"]["phase"], sensor["tags"]["nominal_hz"]) == ("A", "50")
    assert {record["values"]["A0"] for record in stored(patient, name)} == {3}


def test_counts_and_scaled_values_never_share_a_sensor(patient: Cluster,
                                                       make_device: MakeDevice) -> None:
    device, here = make_device(), private_host()
    device.state = (Counting(analogs=1), 0)
    device.data_to, device.unasked = (here, 4713), True
    text = f'devices = [{{ listen = "{here}" }}]'
    gateway = start(patient, text)
    eventually(lambda: "North" in sensors(patient) and stored(patient, "North"))
    device.config3_too = True
    eventually(lambda: "North~2" in sensors(patient))
    stop(gateway)

    device.config3_too, since = False, len(device.sent)
    gateway = start(patient, text)
    wait_for_frames(device, 2 * RATE)
    device.config3_too = True
    waited = device.sent[-RATE]
    eventually(lambda: waited in kept(patient, "North~2"))
    stop(gateway)
    assert max(kept(patient, "North")) < device.sent[since]
    for name, value in [("North", 3), ("North~2", 6)]:
        assert {record["values"]["A0"] for record in stored(patient, name)} <= {value}


def test_two_devices_of_one_host_cannot_share_a_port(patient: Cluster,
                                                     make_device: MakeDevice) -> None:
    device, here = make_device(), private_host()
    device.data_to = (here, 4713)
    neighbour = device.address.split(":")[0] + ":4999"
    gateway = start(patient, f"""devices = [
        {{ address = "{device.address}", listen = "{here}" }},
        {{ address = "{neighbour}", listen = "{here}" }}]""")
    with checking(patient, device):
        eventually(lambda: "a port of its own" in patient("status", expect=None).stdout)
    stop(gateway)


def test_a_second_host_is_refused_even_if_it_is_heard_first(patient: Cluster,
                                                            make_device: MakeDevice) -> None:
    own, other, here = make_device(), make_device(), private_host()
    own.data_to = other.data_to = (here, 4713)
    own.unasked, other.state = True, (Layout(volts_per_bit=3), 0)
    text = with_metrics(patient, f'devices = [{{ listen = "{here}" }}]')
    gateway = start(patient, text)
    with checking(patient, own):
        other.unasked = True
        wait_for_frames(other, 2 * RATE)
        eventually(lambda: metric(patient, "foreign_frames_total", here) > 0)
        eventually(lambda: other.address.split(":")[0] in patient("status", expect=None).stdout)
    assert stop(gateway)[0]["foreign_frames"] >= RATE

    own.skip = RATE // 2
    gateway = start(patient, text)
    wait_for_frames(own, RATE)
    assert stop(gateway)[0]["lost"] == 0
    records = stored(patient, "North")
    assert number_of(records[-1]) >= own.sent[-1] - 10 * RATE
    assert list(sensors(patient)) == ["North"]
    assert all(record["values"]["VA.mag"] == number_of(record) % 0x10000 for record in records)

    # With the first host gone, a restart takes the new one.
    own.unasked, own.skip, since = False, 10**9, time.time()
    stop(start(patient, text))
    last = stored(patient, "North")[-1]
    assert datetime.fromisoformat(last["time"]).timestamp() > since
    assert last["values"]["VA.mag"] == number_of(last) % 0x10000 * 3


def test_of_two_alike_the_same_one_has_the_sensor_after_a_restart(patient: Cluster,
                                                                  make_device: MakeDevice) -> None:
    first, twin = make_device(), make_device()
    twin.state = (Layout(volts_per_bit=3), 0)
    stop(start(patient, 'slot = "s"\n' + listing(first)))
    gateway = start(patient, 'slot = "s"\n' + listing(twin, first))
    with checking(patient, first, restarted=True):
        wait_for_frames(first)
        totals, log = stop(gateway)
    assert totals["lost"] >= 25 and "give one of the devices a name" in log


def test_a_renamed_sensor_keeps_its_device(patient: Cluster, make_device: MakeDevice) -> None:
    north, south = make_device(), make_device(station="South")
    south.state = (Layout("South", volts_per_bit=3), 0)
    stop(start(patient, listing(north, south)))
    for old, new in [("North", "spare"), ("South", "North"), ("spare", "South")]:
        patient("sensors", old, "--rename", new)
    stop(start(patient, listing(north, south)))
    assert sorted(sensors(patient)) == ["North", "South"]
    last = stored(patient, "South")[-1]
    assert last["values"]["VA.mag"] == number_of(last) % 0x10000


def test_a_retired_pmu_stays_retired_until_it_is_restored(patient: Cluster,
                                                          make_device: MakeDevice) -> None:
    device, other = make_device(), make_device(station="South")
    stop(start(patient, listing(device, other)))
    before = kept(patient, "North")
    patient("sensors", "North", "--retire")
    gateway = start(patient, listing(device, other))
    with checking(patient, other, restarted=True):
        device.state = (Layout(analogs=1), 0)
        wait_for_frames(device, RATE)
    assert sorted(sensors(patient)) == ["North", "South"] and kept(patient, "North") == before
    device.state = (Layout(), 0)
    wait_for_frames(device)
    patient("sensors", "North", "--restore")
    eventually(lambda: len(kept(patient, "North")) > len(before))
    totals = stop(gateway)[0]
    assert totals["retired"] >= RATE and totals["lost"] == 0
