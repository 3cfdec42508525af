"""A gateway starts, listens and keeps what it hears, whatever state the cluster is in."""

import json
import os
import shutil
import time
from pathlib import Path

import pytest
from gateways import MakeDevice, assert_all_kept, listing, wait_for_frames
from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import kill_nodes, paused, start_nodes
from pmu import Device
from site_gateway import Gateway
from usage import nanos


def age_its_catalogue(gateway: Gateway) -> None:
    for copy in gateway.folder.rglob("*.catalogue"):
        os.utime(copy, (time.time() - 30 * 86400,) * 2)


@pytest.mark.parametrize("ending", ["killed", "stopped"])
@pytest.mark.parametrize("back", [(), (0, 1)])
def test_it_starts_from_an_old_catalogue_after_a_loss_of_power(
        trio: Cluster, make_device: MakeDevice, ending: str, back: tuple[int, ...]) -> None:
    device = make_device()
    gateway = Gateway(trio, listing(device))
    eventually(lambda: any(b"North" in copy.read_bytes()
                           for copy in gateway.folder.rglob("*.catalogue")))
    device.skip = 10**9
    trio("at", "now", "--wait", "30s")
    gateway.kill() if ending == "killed" else gateway.stop()
    kill_nodes(trio, *trio.nodes)
    for file in gateway.spool_files():
        file.unlink()
    age_its_catalogue(gateway)
    device.sent.clear()
    device.skip = 0

    start_nodes(trio, *back)
    gateway = Gateway(trio, listing(device))
    assert "sensor_admitted" in gateway.log()
    eventually(gateway.spool_files)
    heard = len(device.sent)
    start_nodes(trio, *(node for node in trio.nodes if node not in back))
    del device.sent[:5]  # A killed gateway's connection may have taken these.
    assert_all_kept(trio, device, heard - 5)
    assert gateway.stop()["lost"] == 0


def test_it_listens_until_its_dataset_is_made_again(trio: Cluster,
                                                    make_device: MakeDevice) -> None:
    device = make_device()
    Gateway(trio, listing(device)).stop()
    trio("dataset", "drop", "live", "--yes")
    device.sent.clear()
    gateway = Gateway(trio, listing(device), wait=False)
    eventually(lambda: gateway.process.poll() is not None or len(device.sent) > 25)
    assert gateway.process.poll() is None, gateway.log()
    trio("dataset", "create", "live")
    gateway.wait_until_ready()
    assert_all_kept(trio, device, len(device.sent))


def test_a_dataset_that_it_never_had_is_an_error(trio: Cluster, make_device: MakeDevice) -> None:
    for _ in range(2):
        gateway = Gateway(trio, 'dataset = "lvie"\n' + listing(make_device()), wait=False)
        assert eventually(gateway.process.poll) == 1 and "lvie" in gateway.log()


def vouches_from(gateway: Gateway) -> list[int]:
    return [nanos(json.loads(line)["vouches_from"]) for line in gateway.log().splitlines()
            if '"spool_begun"' in line]


def remove_a_spool_that_never_reached(trio: Cluster, device: Device) -> None:
    with paused(trio):
        gateway = Gateway(trio, listing(device), wait=False)
        wait_for_frames(device)
        assert gateway.stop()["kept"] > 0
    shutil.rmtree(gateway.folder)


def test_a_start_with_no_spool_says_from_when_it_vouches(trio: Cluster,
                                                         make_device: MakeDevice) -> None:
    """A run that never reached the cluster has left no other trace."""
    device = make_device()
    remove_a_spool_that_never_reached(trio, device)

    before = time.time_ns()
    gateway = Gateway(trio, listing(device))
    gateway.stop()
    [since] = vouches_from(gateway)
    assert before < since < time.time_ns()
    gateway = Gateway(trio, listing(device))
    gateway.stop()
    assert not vouches_from(gateway) and not gateway.lost_spans()


@known_bug("nothing reports the frames of a spool that was removed before a reboot",
           fails_at="lost_spans")
def test_a_spool_that_is_removed_before_a_reboot_is_reported(trio: Cluster,
                                                             make_device: MakeDevice) -> None:
    device = make_device()
    remove_a_spool_that_never_reached(trio, device)
    for owner in Path(f"/dev/shm/freezeframe-notes-{os.geteuid()}").glob("*/data"):
        if owner.resolve() == trio.file.resolve():
            shutil.rmtree(owner.parent)

    gateway = Gateway(trio, listing(device))
    gateway.stop()
    assert gateway.lost_spans()


@pytest.mark.parametrize("removed", ["everything", "the spool", "its folder of records"])
def test_a_spool_that_is_removed_whole_is_reported(trio: Cluster, make_device: MakeDevice,
                                                   removed: str) -> None:
    device = make_device()
    text = 'spool = "apart"\n' + listing(device)
    gateway = Gateway(trio, text)
    assert not gateway.lost_spans()
    with paused(trio):
        wait_for_frames(device)
        heard = time.time_ns()
        assert gateway.stop()["kept"] > 0
    shutil.rmtree({"everything": gateway.folder, "the spool": gateway.folder / "apart",
                   "its folder of records": gateway.spool_files().pop().parent}[removed])

    gateway = Gateway(trio, text)
    eventually(lambda: "may be lost" in trio("status", expect=None).stdout)
    gateway.stop()
    assert any(heard in span for span in gateway.lost_spans())
    gateway = Gateway(trio, text)
    gateway.stop()
    assert not gateway.lost_spans()
