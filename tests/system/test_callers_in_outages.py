"""An outage does not keep a writer's caller from handing over its on-time records (P10)."""

import json
import subprocess
import threading
import time

import pytest
from gateways import MakeDevice, wait_for_frames
from harness import PATIENCE_S, Cluster, eventually
from known_bugs import known_bug
from nodes import dead, paused
from python_package import freezeframe as ff
from site_gateway import Gateway, late_log
from usage import Script, now, picture, place, record


def test_python_appends_a_sensors_first_record_while_its_group_is_down(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--lateness", "1m")
    place(cluster, "breaker", 1)
    writer = ff.connect(cluster.file).writer()
    with dead(cluster, 4, 5):
        receipt = writer.append("breaker", {"v": 1}, time=now())
    assert receipt.status == "saved"


def test_write_reads_on_behind_a_backfill_while_the_nodes_are_silent(trio: Cluster) -> None:
    lines = [json.dumps(record("old", time=f"@{10**18 + n}")) + "\n" for n in range(150_000)]
    script = trio.spawn("write", "--wait", "10m", stderr=subprocess.DEVNULL)
    assert script.stdin and script.stdout
    print(lines[0], file=script.stdin, flush=True)
    script.stdout.readline()
    with paused(trio):
        live = json.dumps(record("old", time=now())) + "\n"
        feed = threading.Thread(target=script.stdin.write, args=["".join(lines[1:]) + live])
        feed.start()
        feed.join(PATIENCE_S / 4)
        assert not feed.is_alive()


def test_a_new_sensors_record_is_saved_through_an_outage_of_the_directory(cluster: Cluster) -> None:
    cluster("dataset", "create", "first")
    cluster("dataset", "create", "west", "--lateness", "500ms")  # On nodes 3 to 5.
    script = Script(cluster, "--dataset", "west")
    script.save("known")
    with paused(cluster, 0, 1):
        script.send(record("new", time=now()))
        time.sleep(2)
    assert script.answer()["status"] == "saved"


def test_a_new_sensors_record_stops_no_picture_in_an_outage_of_the_directory(
        cluster: Cluster) -> None:
    cluster("dataset", "create", "first")
    cluster("dataset", "create", "west", "--lateness", "500ms")
    script = Script(cluster, "--dataset", "west")
    script.save("known")
    with paused(cluster, 0, 1):
        script.send(record("new", time=now()))
        assert len(picture(cluster, now(0.5), "--dataset", "west")) == 1
    assert script.answer()["status"] == "late"


@pytest.mark.parametrize("has_written", [True, False])
def test_python_saves_a_new_sensors_record_through_an_outage_of_the_directory(
        cluster: Cluster, has_written: bool) -> None:
    cluster("dataset", "create", "first")
    cluster("dataset", "create", "west", "--lateness", "2s")
    writer = ff.connect(cluster.file).writer(dataset="west")
    if has_written:
        assert writer.append("known", {"v": 1}).status == "saved"
    receipts = []
    appending = threading.Thread(
        target=lambda: receipts.append(writer.append("new", {"v": 1}, time=now())))
    with paused(cluster, 0, 1):
        time.sleep(0.5)
        appending.start()
        time.sleep(3)
    appending.join()
    assert receipts[0].status == "saved"


@known_bug("a new device's frames are late while the directory is down", fails_at="late_log")
def test_a_new_devices_frames_are_saved_through_an_outage_of_the_directory(
        trio: Cluster, make_device: MakeDevice) -> None:
    known = f'[[devices]]\naddress = "{make_device().address}"\nname = "known"\n'
    trio("dataset", "set", "live", "--lateness", "500ms")
    gateway = Gateway(trio, known)
    new = make_device()
    with paused(trio, 0, 1):
        gateway.ask_to_reload(known + f'[[devices]]\naddress = "{new.address}"\nname = "new"\n')
        wait_for_frames(new)
        time.sleep(2)
    eventually(lambda: gateway.log().count("sensor_admitted") == 2)
    gateway.stop()
    assert not late_log(trio)
