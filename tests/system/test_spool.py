"""What a gateway heard is stored, or its loss is reported. It goes to no other sensor."""

import time
from collections import Counter
from pathlib import Path

import pytest
from clocks import Clock
from gateways import MakeDevice, listing, sensors
from harness import Cluster, eventually
from nodes import dead, kill_nodes, paused, start_again_with_nothing, status
from pmu import RATE
from scripted_pmu import Counting, Pmu, Scripted, config, data, magnitude
from site_gateway import Gateway, final_records, late_log
from usage import nanos, record, save, verdict, within


def leave_a_spool(cluster: Cluster, text: str, seconds: float = 1) -> Gateway:
    gateway = Gateway(cluster, text)
    with paused(cluster):
        time.sleep(seconds)
        assert gateway.stop()["kept"] > 0
    return gateway


def drop_and_make_again(cluster: Cluster) -> None:
    cluster("dataset", "drop", "live", "--yes")
    cluster("dataset", "create", "live", "--lateness", "1s")


@pytest.mark.parametrize("history", ["started-again", "restored", "dropped"])
def test_a_spool_of_another_life_goes_to_no_other_sensor_and_is_not_forgotten(
        trio: Cluster, make_device: MakeDevice, tmp_path: Path, history: str) -> None:
    text = listing(make_device(station="North"), make_device(station="South"))
    gateway = Gateway(trio, text)
    time.sleep(2)
    channels = ",".join(f"{each['name']}:{each['type']}"
                        for each in sensors(trio)["North"]["channels"])
    trio("backup", "--to", tmp_path / "vault")
    if history == "dropped":
        trio("dataset", "drop", "live", "--yes")
    else:
        kill_nodes(trio, *trio.nodes)
    time.sleep(3)
    gateway.stop()

    if history == "dropped":
        trio("dataset", "create", "live")
    else:
        start_again_with_nothing(trio)
    if history == "restored":
        trio("restore", "--from", tmp_path / "vault")
    trio("sensors", "other-a", "other-b", "--add", channels)
    gateway = Gateway(trio, text)
    time.sleep(10)
    warnings = status(trio)["warnings"]
    totals = gateway.stop()

    assert len(final_records(trio, "--sensors", "other-*", "--with-late")) == 0
    assert warnings or totals["kept"] == 0


def test_a_dropped_datasets_spool_claims_no_sensor_of_the_next(
        trio: Cluster, counting: Counting) -> None:
    leave_a_spool(trio, listing(counting))
    time.sleep(1)
    drop_and_make_again(trio)
    save(trio, "relay")  # It gets the id that the device's sensor had.
    for _ in range(2):
        gateway = Gateway(trio, listing(counting))
        time.sleep(3)
        assert verdict(trio, record("relay")) == "saved"
        gateway.stop()


def test_a_dropped_datasets_records_do_not_pin_the_spool(trio: Cluster, counting: Counting) -> None:
    old = leave_a_spool(trio, listing(counting)).spool_files()
    assert old
    drop_and_make_again(trio)
    gateway = Gateway(trio, listing(counting))
    with paused(trio):
        eventually(lambda: gateway.spool_files() - old)
        time.sleep(1)
    eventually(lambda: not gateway.spool_files() - old, 20)


def test_a_gateway_fails_once_its_dataset_is_dropped(trio: Cluster, counting: Counting) -> None:
    gateway = Gateway(trio, listing(counting))
    drop_and_make_again(trio)
    eventually(lambda: gateway.process.poll(), 20)

    gateway = Gateway(trio, listing(counting))
    time.sleep(5)
    said = trio("status").stdout
    totals = gateway.stop()
    assert totals["kept"] == 0 or "spool" in said or "records_unsent" in gateway.log()


def test_records_behind_a_damaged_label_are_reported(trio: Cluster, counting: Counting) -> None:
    files = leave_a_spool(trio, listing(counting), seconds=2).spool_files()
    largest = max(files, key=lambda file: file.stat().st_size)
    content = bytearray(largest.read_bytes())
    content[20] ^= 1
    largest.write_bytes(content)

    gateway = Gateway(trio, listing(counting))
    within(5, gateway.lost_spans)
    said = trio("status").stdout.split("\n\n")[0]
    assert (gateway.stop()["lost"] > 0 or gateway.lost_spans() or "lost" in said
            or "neither stored nor logged" in said)


def test_a_file_that_is_removed_with_its_marker_is_reported(
        trio: Cluster, counting: Counting) -> None:
    files = leave_a_spool(trio, listing(counting), seconds=2).spool_files()
    largest = max(files, key=lambda file: file.stat().st_size)
    largest.unlink()
    (largest.parent / "stopped").unlink()

    gateway = Gateway(trio, listing(counting))
    gateway.stop()
    assert any(nanos(counting.time_of(0)) in span for span in gateway.lost_spans())
    gateway = Gateway(trio, listing(counting))
    gateway.stop()
    assert not gateway.lost_spans()


def test_no_seal_overtakes_the_frames_that_waited_after_a_restart(trio: Cluster) -> None:
    """A busy machine may make it miss its grace, but then a frame is late for all its PMUs."""
    trio("dataset", "set", "live", "--lateness", "2s")
    pmus = [Pmu(f"P{number}", number + 1) for number in range(100)]
    with Scripted(lambda number, _: data(number, *[(0, 1)] * len(pmus)),
                  lambda: config(*pmus)) as device:
        gateway = Gateway(trio, listing(device))
        with dead(trio):
            time.sleep(1)
            assert gateway.stop()["kept"] > 0
            gateway = Gateway(trio, listing(device), wait=False)
            time.sleep(6)
        gateway.wait_until_ready()
        trio("at", "now", "--wait", "30s")
        assert gateway.stop()["saved"] > 0

    assert set(Counter(row["time"] for row in late_log(trio)).values()) <= {len(pmus)}


def test_a_kill_before_the_cluster_is_reached_is_reported(
        trio: Cluster, counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    gateway = Gateway(trio, listing(counting))
    time.sleep(0.5)
    counting.hush()
    gateway.stop()
    with dead(trio):
        counting.wait_for_links(0)
        gateway = Gateway(trio, listing(counting), wait=False)
        counting.wait_for_links(1)
        counting.silent = False
        time.sleep(1.5)
        counting.silent = True
        time.sleep(0.02)  # It has read the last of them.
        gateway.kill()
        gateway = Gateway(trio, listing(counting), wait=False)
    time.sleep(0.5)
    counting.silent = False
    gateway.wait_until_ready()
    time.sleep(3)
    counting.hush()
    gateway.stop()

    spans = gateway.lost_spans()
    assert spans
    kept = set(map(magnitude, final_records(trio) + late_log(trio)))
    missing = [nanos(counting.time_of(n)) for n in range(len(counting.sent)) if n not in kept]
    assert [each for each in missing if not any(each in span for span in spans)] == []


def test_the_span_of_a_run_whose_clock_was_ahead_is_in_true_time(
        trio: Cluster, counting: Counting) -> None:
    Gateway(trio, listing(counting)).stop()
    counting.wait_for_links(0)
    with paused(trio):
        gateway = Gateway(trio, listing(counting), wait=False, env=Clock(trio.dir, 30).env)
        counting.wait_for_links(1)
        time.sleep(1)
        heard = time.time_ns()
        gateway.kill()
    gateway = Gateway(trio, listing(counting))
    gateway.stop()
    assert any(heard in span for span in gateway.lost_spans())


@pytest.mark.parametrize("killed", [False, True])
def test_an_emptied_file_of_records_with_no_sensor_is_reported(
        trio: Cluster, counting: Counting, killed: bool) -> None:
    with dead(trio):
        gateway = Gateway(trio, listing(counting), wait=False)
        eventually(lambda: len(counting.sent) > 2 * RATE)
        gateway.kill() if killed else gateway.stop()
    [file] = gateway.folder.rglob("*.waiting")
    file.write_bytes(b"")
    gateway = Gateway(trio, listing(counting))
    gateway.stop()
    assert any(nanos(counting.time_of(5)) in span for span in gateway.lost_spans())
