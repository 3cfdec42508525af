"""What `write`, `serve` or Python has accepted is not stranded, nor saved after newer values."""

from __future__ import annotations

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from disks import fill, make_room, small_disks
from harness import PATIENCE_S, Cluster, eventually, pause_process
from namespaces import dropping
from nodes import dead, paused, status
from python_package import FOLDER
from python_package import freezeframe as ff
from served import Site
from test_old_names import CUT_OFF
from test_writers_with_a_spool import post_records, values_since
from usage import Script, group_of, nanos, now, place, record, rows, verdict, within, write

GROUP_1 = 3, 4, 5


@pytest.fixture
def slot(tmp_path: Path) -> list[Any]:
    return ["--slot", "site", "--spool", tmp_path / "spool"]


def add_to_group_1(cluster: Cluster, *sensors: str) -> None:
    """With no move, since new sensors go to the groups in turn."""
    for number, sensor in enumerate(sensors):
        for name in f"other-{number}", sensor:
            cluster("sensors", name, "--add", "v")
        assert group_of(cluster, sensor) == 1


@pytest.fixture
def bays(isolated: Cluster) -> Cluster:
    add_to_group_1(isolated, "bay-1", "bay-2")
    return isolated


def accept(writer: Script, *values: int, sensor: str = "breaker") -> None:
    for value in values:
        assert writer.write(record(sensor, value))["status"] in ("saved", "spooled")


def await_values(cluster: Cluster, start: str, values: list[int]) -> None:
    eventually(lambda: len(values_since(cluster, start, "--with-late")) >= len(values))
    assert values_since(cluster, start) == values


def test_a_moved_sensors_values_keep_their_order_and_times(cluster: Cluster,
                                                           slot: list[Any]) -> None:
    place(cluster, "breaker", 0)
    start, first = now(), Script(cluster, *slot)
    cluster("sensors", "breaker", "--move-to", 1)
    accept(first, 0)
    assert first.process.stderr and any("sensor_moved" in line for line in first.process.stderr)
    await_values(cluster, start, [0])
    with dead(cluster, *GROUP_1):
        accept(first, 1, 2)
        accepted_by = time.time_ns()
        first.process.terminate()
        first.process.wait(PATIENCE_S)
        accept(Script(cluster, *slot), 3, 4)
    await_values(cluster, start, [0, 1, 2, 3, 4])
    assert nanos(rows(cluster, "range", start, now())[2]["time"]) < accepted_by


@pytest.mark.parametrize("hangs", [False, True])
def test_the_next_run_sends_first_what_an_idle_one_has(cluster: Cluster, slot: list[Any],
                                                       hangs: bool) -> None:
    add_to_group_1(cluster, "breaker")
    start, old = now(), Script(cluster, *slot)
    accept(old, 0)
    await_values(cluster, start, [0])
    with dead(cluster, *GROUP_1):
        accept(old, 1, 2)
        if hangs:
            pause_process(old.process.pid)
        accept(Script(cluster, *slot), 3, 4)
    eventually(lambda: 4 in values_since(cluster, start))
    assert values_since(cluster, start) == [0, 1, 2, 3, 4]
    old.process.send_signal(signal.SIGCONT)
    assert old.process.wait(PATIENCE_S) != 0
    eventually(lambda: not list(slot[-1].glob("*/*.spool")))
    assert values_since(cluster, start, "--with-late") == [0, 1, 2, 3, 4]


def folders_in(spool: Path) -> list[Path]:
    return [each for each in spool.iterdir() if each.is_dir()]


def test_a_closed_python_writer_frees_its_spool(trio: Cluster, tmp_path: Path) -> None:
    store, spool = ff.connect(trio.file), tmp_path / "spool"
    with store.writer(slot="site", spool=spool) as first:
        receipt = first.append("breaker", {"v": 0})
    with store.writer(slot="site", spool=spool):
        assert len(folders_in(spool)) == 1
    assert receipt.status == "saved"


def test_a_python_writer_that_has_lost_its_slot_frees_its_spool(trio: Cluster,
                                                                tmp_path: Path) -> None:
    store, spool = ff.connect(trio.file), tmp_path / "spool"
    first = store.writer(slot="site", spool=spool)
    assert first.append("breaker", {"v": 0}).stamp
    [folder] = folders_in(spool)
    with store.writer(slot="site", spool=spool) as second:
        assert second.append("breaker", {"v": 1}).stamp
    eventually(lambda: subprocess.run(["flock", "-n", folder, "true"]).returncode == 0)


FORKING_WRITER = """
import os, sys, freezeframe
writer = freezeframe.connect(sys.argv[1]).writer(slot="site", spool=sys.argv[2])
if os.fork() == 0:
    print(flush=True)
    sys.stdin.read()
os._exit(0)
"""


def test_a_forked_child_does_not_keep_the_spool(trio: Cluster, slot: list[Any]) -> None:
    with subprocess.Popen([sys.executable, "-c", FORKING_WRITER, trio.file, slot[-1]],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          env={**trio.env, "PYTHONPATH": str(FOLDER)}) as parent:
        assert parent.stdout and parent.stdout.readline()
        parent.wait(PATIENCE_S)
        write(trio, args=slot)
        assert len(folders_in(slot[-1])) == 1


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_restart_ends_the_gap_of_a_quiet_point(trio: Cluster, tmp_path: Path,
                                                 how: signal.Signals) -> None:
    def has_no_gap() -> bool:
        return not rows(trio, "gaps", now(), now())

    options = "--allow-writes", "--spool", str(tmp_path / "spool")
    site = Site(trio, *options)
    assert post_records(site, record("breaker"))[0] == 200
    eventually(lambda: not list((tmp_path / "spool").glob("*/*.spool"))
               and list((tmp_path / "spool").glob("*.catalogue")))
    site.process.send_signal(how)
    site.process.wait(PATIENCE_S)
    eventually(lambda: not has_no_gap())
    Site(trio, *options)
    eventually(has_no_gap)


def test_a_former_sensor_is_left_to_its_new_writer(trio: Cluster, slot: list[Any]) -> None:
    write(trio, record("breaker"), args=slot)
    [listed] = slot[-1].glob("*.sensors")
    assert listed.stat().st_size > 0

    def is_left() -> bool:
        """A writer that is starved for its grace rightly loses the sensor, or claims it afresh."""
        other = Script(trio, "--slot", "other")
        other.write(record("breaker"))
        former = Script(trio, *slot)
        is_dropped = within(10, lambda: listed.stat().st_size == 0)
        other.close()
        is_free = is_dropped and verdict(trio, record("breaker")) == "saved"
        former.close()
        return is_free

    eventually(is_left)


def test_a_former_sensor_is_left_to_a_writer_that_is_between_two_records(trio: Cluster,
                                                                         slot: list[Any]) -> None:
    write(trio, record("leaves"), args=slot)
    eventually(lambda: verdict(trio, record("leaves")) == "saved")
    accept(Script(trio, *slot), 0, sensor="stays")
    assert verdict(trio, record("leaves")) == "saved"


def test_a_former_sensor_is_left_to_a_gateway_that_is_restarting(trio: Cluster,
                                                                 slot: list[Any]) -> None:
    write(trio, record("leaves"), args=slot)
    other = Script(trio, "--slot", "other")
    eventually(lambda: other.write(record("leaves"))["status"] == "saved")
    other.process.kill()
    eventually(lambda: rows(trio, "gaps", now(), now()))
    [listed] = slot[-1].glob("*.sensors")
    Script(trio, *slot)
    eventually(lambda: listed.stat().st_size == 0)
    assert verdict(trio, record("leaves")) == "saved"


def test_former_sensors_are_sorted_out_though_their_group_is_down_at_the_start(
        cluster: Cluster, slot: list[Any]) -> None:
    def has_no_gap() -> bool:
        return not rows(cluster, "gaps", now(), now())

    add_to_group_1(cluster, "leaves", "stays")
    write(cluster, record("leaves"), record("stays"), args=slot)
    eventually(lambda: verdict(cluster, record("leaves")) == "saved")
    assert not has_no_gap()
    with paused(cluster, *GROUP_1):
        accept(Script(cluster, *slot), 0, sensor="other-0")
    eventually(has_no_gap)
    assert verdict(cluster, record("leaves")) == "saved"


@pytest.mark.parametrize("case", ["stayed up", "newer has a seq", "older has a seq"])
def test_a_spooled_value_does_not_replace_another_writers_newer_one(trio: Cluster, slot: list[Any],
                                                                    case: str) -> None:
    writer = Script(trio, *slot)
    accept(writer, 0)
    await_values(trio, "@1", [0])
    with dead(trio):
        counted = {"seq": 1} if case == "older has a seq" else {}
        assert writer.write(record("breaker", 1, **counted))["status"] == "spooled"
        pause_process(writer.process.pid) if case == "stayed up" else writer.process.kill()
    counted = {"seq": 1} if case == "newer has a seq" else {}
    eventually(lambda: verdict(trio, record("breaker", 2, **counted)) == "saved")
    values_since(trio, "@1")  # It is final.
    writer.process.send_signal(signal.SIGCONT) if case == "stayed up" else Script(trio, *slot)
    eventually(lambda: 1 in values_since(trio, "@1", "--with-late"))
    assert values_since(trio, "@1")[-1] == 2


def test_a_spool_of_another_cluster_is_named(make_cluster: Callable[..., Cluster],
                                             tmp_path: Path) -> None:
    trio, spool = make_cluster(groups=1), tmp_path / "spool"
    site = Site(trio, "--allow-writes", "--spool", str(spool))
    assert post_records(site, record("feeder", 0))[0] == 200
    with paused(trio):
        assert post_records(site, record("feeder", 1)) == (200, ["spooled"])
        site.process.terminate()
        site.process.wait(PATIENCE_S)
    [folder] = map(str, folders_in(spool))

    trio = make_cluster(groups=1)
    site = Site(trio, "--allow-writes", "--spool", str(spool))
    eventually(lambda: folder in str(status(trio)["warnings"]))
    site.process.terminate()
    assert folder in site.process.communicate(timeout=PATIENCE_S)[1]
    assert folder in trio("write", "--slot", "job", "--spool", spool).stderr
    with pytest.warns(ff.DataWarning, match="no gateway is sending"):
        ff.connect(trio.file).writer(slot="study", spool=spool).close()


def test_a_server_takes_no_write_until_it_has_stored_its_slot(trio: Cluster,
                                                              tmp_path: Path) -> None:
    disk = tmp_path / "disk"
    with small_disks({disk: 4}):
        fill(disk, 0)
        site = Site(trio, "--allow-writes", "--spool", str(disk / "spool"))
        assert post_records(site, record("bus"))[0] == 503
        make_room(disk)
        assert post_records(site, record("bus"))[0] == 200
        assert (disk / "spool/serve-slot").read_text().startswith("serve ")


def test_a_catalogue_that_cannot_be_read_is_not_replaced(trio: Cluster, slot: list[Any]) -> None:
    write(trio, record("breaker"), args=slot)
    [copy] = slot[-1].glob("*.catalogue")
    copy.unlink()
    copy.symlink_to(copy)  # Even root cannot read that.
    assert "spool_failed" in trio("write", *slot).stderr
    assert copy.is_symlink()


def test_a_spooling_write_outlives_the_reader_of_its_log(trio: Cluster, slot: list[Any]) -> None:
    reading, log = os.pipe()
    os.close(reading)
    writer = Script(trio, *slot, stderr=log)
    os.close(log)
    writer.send(record("breaker"))
    writer.close()
    assert writer.process.returncode == 0


@pytest.mark.parametrize("named", [[], ["--slot", "site"]])
def test_write_waits_for_its_first_catalogue_as_long_as_it_is_told(trio: Cluster,
                                                                   named: list[str]) -> None:
    with paused(trio):
        writer = Script(trio, *named)
        writer.send(record("relay"))
        with pytest.raises(subprocess.TimeoutExpired):
            writer.process.wait(5)
    assert writer.answer()["status"] == "saved"


def swap_names(cluster: Cluster) -> None:
    for old, new in ("bay-1", "spare"), ("bay-2", "bay-1"), ("spare", "bay-2"):
        cluster("sensors", old, "--rename", new)


def is_in_doubt(cluster: Cluster, sensor: str) -> bool:
    return "in_doubt" in cluster.json("sensors", sensor, "--json")["sensors"][0]["tags"]


def cut_off(*nodes: int, deaf: Script | None = None) -> Any:
    """What the nodes send still arrives, but for the connections of one that is `deaf`."""
    sockets = subprocess.check_output(["ss", "-Htnp"], text=True) if deaf else ""
    ports = re.findall(rf":(\d+) +\S+ +users:.*pid={deaf and deaf.process.pid},", sockets)
    return dropping(*(f"meta skgid {CUT_OFF} tcp dport {Cluster.PORT + node}" for node in nodes),
                    *(f"tcp dport {port}" for port in ports))


def test_a_name_that_has_passed_is_refused_while_the_directory_is_away(
        bays: Cluster, slot: list[Any]) -> None:
    writer = Script(bays, *slot, group=CUT_OFF)
    accept(writer, 0, sensor="bay-1")
    with cut_off(0, 1, 2):
        swap_names(bays)
        eventually(lambda: writer.write(record("bay-1"))["status"] == "invalid")
    eventually(lambda: writer.write(record("bay-1", 2))["status"] != "invalid")
    assert eventually(
        lambda: values_since(bays, "@1", "--current-names", "--sensors", "bay-1")) == [2]


def test_a_span_in_doubt_outlasts_a_kill_with_no_directory(bays: Cluster, slot: list[Any]) -> None:
    writer = Script(bays, *slot, group=CUT_OFF)
    accept(writer, 0, sensor="bay-1")
    with cut_off(0, 1, 2):
        accept(writer, 1, sensor="bay-1")
        swap_names(bays)
        eventually(lambda: list(slot[-1].glob("*.doubts")))
        writer.process.kill()
    Script(bays, *slot)
    eventually(lambda: is_in_doubt(bays, "bay-2"))
    eventually(lambda: not list(slot[-1].glob("*.doubts")))


@pytest.mark.parametrize("restarts", [False, True])
def test_what_was_spooled_by_a_name_that_had_passed_is_in_doubt(
        bays: Cluster, slot: list[Any], restarts: bool) -> None:
    writer = Script(bays, *slot, group=CUT_OFF)
    accept(writer, 0, sensor="bay-1")
    with cut_off(*bays.nodes, deaf=writer):
        swap_names(bays)
        for value in 1, 2:
            assert writer.write(record("bay-1", value))["status"] == "spooled"
        if restarts:
            writer.process.kill()
    if restarts:
        Script(bays, *slot)
    eventually(lambda: is_in_doubt(bays, "bay-2"))
    assert not is_in_doubt(bays, "bay-1")


def test_lines_that_wait_for_their_sensor_keep_their_times_and_order(
        trio: Cluster, slot: list[Any]) -> None:
    start, writer = now(), Script(trio, *slot, stdout=subprocess.DEVNULL)
    writer.send(record("known", 0))
    await_values(trio, start, [0])
    eventually(lambda: not list(slot[-1].glob("*/*.spool")))
    with paused(trio):
        for value in range(1000):
            writer.send(record("new", value))
        writer.send(record("known", 1))
        eventually(lambda: list(slot[-1].glob("*/*.spool")))
        read_by = time.time_ns()
    eventually(lambda: len(values_since(trio, start)) == 1002)
    saved = rows(trio, "range", start, now(), "--sensors", "new")
    assert [each["values"]["v"] for each in saved] == list(range(1000))
    assert nanos(saved[0]["time"]) < read_by
