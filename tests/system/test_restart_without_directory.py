"""A gateway that ends while the directory is out starts from its copy of the catalogue."""

import os
import time
from pathlib import Path

from gateways import MakeDevice, listing, number_of, stored, wait_for_frames
from harness import Cluster, eventually
from nodes import paused
from site_gateway import Gateway, late_log


def killed_gateways_copy(cluster: Cluster, text: str) -> Path:
    for name in ("beside", "grid"):  # The second gets nodes 3 to 5, apart from the directory.
        cluster("dataset", "create", name, "--lateness", "2s")
    gateway = Gateway(cluster, text)
    eventually(lambda: stored(cluster, "North", dataset="grid"))
    copy: Path = eventually(lambda: next(gateway.folder.rglob("*.catalogue"), None))
    eventually(lambda: b"North" in copy.read_bytes())
    gateway.kill()
    return copy


def logs(gateway: Gateway, event: str, copy: Path) -> bool:
    """However long the gateway takes to start, the copy is fresh."""
    os.utime(copy, (time.time(),) * 2)
    return event in gateway.log()


def test_it_saves_frames_before_the_directory_is_back(cluster: Cluster,
                                                      make_device: MakeDevice) -> None:
    device = make_device()
    text = 'dataset = "grid"\n' + listing(device)
    copy = killed_gateways_copy(cluster, text)
    with paused(cluster, 0, 1, 2):
        gateway = Gateway(cluster, text, wait=False)
        eventually(lambda: logs(gateway, "stream_opened", copy), timeout=20)
        gateway.wait_until_ready()
        wait_for_frames(device)
        heard = device.sent[-1]
    eventually(lambda: heard in map(number_of, stored(cluster, "North", dataset="grid")))
    gateway.stop()


def test_its_spool_is_saved_before_the_directory_is_back_after_a_stop_in_an_outage(
        cluster: Cluster, make_device: MakeDevice) -> None:
    device = make_device()
    text = 'dataset = "grid"\n' + listing(device)
    copy = killed_gateways_copy(cluster, text)
    gateway = Gateway(cluster, text)
    with paused(cluster, 0, 1, 2):
        with paused(cluster, 3, 4, 5):
            wait_for_frames(device)
            heard = device.sent[-10]
            assert gateway.stop()["kept"] > 0
            os.utime(copy, (time.time() - 3600,) * 2)
            gateway = Gateway(cluster, text, wait=False)
            eventually(lambda: "sensor_admitted" in gateway.log())
        eventually(lambda: not gateway.spool_files())
    # A busy machine may make it miss its grace.
    kept = stored(cluster, "North", dataset="grid") + late_log(cluster, "--dataset", "grid")
    assert heard in map(number_of, kept)


def test_it_goes_on_though_its_copy_is_of_a_dataset_that_was_made_again(
        cluster: Cluster, make_device: MakeDevice) -> None:
    device = make_device()
    text = 'dataset = "grid"\n' + listing(device)
    killed_gateways_copy(cluster, text)
    gateway = Gateway(cluster, text)
    with paused(cluster, 3, 4, 5):
        wait_for_frames(device)
        assert gateway.stop()["kept"] > 0
    cluster("dataset", "drop", "grid", "--yes")
    cluster("dataset", "create", "grid", "--lateness", "2s")
    with paused(cluster, 0, 1, 2):
        gateway = Gateway(cluster, text, wait=False)
        eventually(lambda: "sensor_admitted" in gateway.log())
    eventually(lambda: gateway.process.poll() is not None
               or "North" in cluster("sensors", "--dataset", "grid").stdout)
    assert gateway.process.poll() is None, gateway.log()
    eventually(lambda: stored(cluster, "North", dataset="grid"))


def test_a_damaged_copy_is_not_used(cluster: Cluster, make_device: MakeDevice) -> None:
    text = 'dataset = "grid"\n' + listing(make_device())
    copy = killed_gateways_copy(cluster, text)
    with paused(cluster, 0, 1, 2):
        copy.write_bytes(copy.read_bytes().replace(b"North", b"South"))
        gateway = Gateway(cluster, text, wait=False)
        eventually(lambda: logs(gateway, "cluster_unreachable", copy))
        assert "stream_opened" not in gateway.log()
        gateway.kill()
