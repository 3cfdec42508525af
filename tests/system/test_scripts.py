"""A script's sound records are saved, whether it was idle or its forerunner was killed."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from gateways import listing
from harness import Cluster, eventually
from nodes import dead, kill_nodes, paused
from python_package import freezeframe as ff
from scripted_pmu import Counting
from site_gateway import Gateway
from usage import Script, now, place, record, save, verdict


@pytest.mark.parametrize("fault", ["all-paused", "two-restarted-beside-a-gateway"])
def test_an_idle_scripts_record_is_saved_through_an_outage(
        trio: Cluster, counting: Counting, fault: str) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    if fault != "all-paused":
        Gateway(trio, listing(counting))
    script = Script(trio)
    for _ in range(2):
        script.write(record("relay", time=now()))
        time.sleep(2)
        with paused(trio) if fault == "all-paused" else dead(trio, 1, 2):
            time.sleep(0.1)
            script.send(record("relay", time=now()))
            time.sleep(2)
        assert script.answer()["status"] == "saved"


def test_a_line_that_comes_while_an_earlier_one_waits_is_saved(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    script = Script(trio)
    script.save("relay")
    script.save("relay", time=now())
    with paused(trio):
        for _ in range(2):
            script.send(record("relay", time=now()))
            time.sleep(1.5)
    assert [script.answer()["status"] for _ in range(2)] == ["saved"] * 2


@pytest.mark.parametrize("declared", [True, False])
def test_a_first_line_in_an_outage_of_every_node_is_late_only_if_its_sensor_is_new(
        trio: Cluster, declared: bool) -> None:
    """A new sensor's is saved too if its writer takes it on before the frontier has passed it."""
    trio("dataset", "set", "live", "--lateness", "500ms")
    if declared:
        trio("sensors", "breaker", "--add", "v")
    script, store = Script(trio), ff.connect(trio.file)
    store.at(script.save("relay"), wait="60s")
    script.save("relay", time=now())
    with ThreadPoolExecutor() as pool, paused(trio):
        script.send(record("breaker", time=(taken := now())))
        first_picture = pool.submit(store.at, taken, wait="60s")
        time.sleep(1.5)
    saved = "breaker" in list(first_picture.result()["sensor"])
    assert script.answer()["status"] == ("saved" if saved else "late")
    if not saved:
        assert not declared
        eventually(lambda: "breaker" in trio("late", "--all").stdout)


@pytest.mark.parametrize("declared", [True, False])
def test_a_first_line_is_saved_through_an_outage_of_the_directory_only_if_its_sensor_is_declared(
        cluster: Cluster, declared: bool) -> None:
    for name in "first", "west":  # The second gets nodes 3 to 5, apart from the directory.
        cluster("dataset", "create", name, "--lateness", "500ms")
    west = "--dataset", "west"
    if declared:
        cluster("sensors", "breaker", "--add", "v", *west)
    script, store = Script(cluster, *west), ff.connect(cluster.file)
    store.at(script.save("relay"), sensors="relay", dataset="west", wait="60s")
    script.save("relay", time=now())
    with paused(cluster, 0, 1, 2):
        script.send(record("breaker", time=now()))
        store.at(now(1), sensors="relay", dataset="west", wait="60s")
    assert script.answer()["status"] == ("saved" if declared else "late")
    if not declared:
        eventually(lambda: "breaker" in cluster("late", "--all", *west).stdout)


def test_a_script_that_is_run_again_in_an_outage_does_not_blame_its_dead_forerunner(
        trio: Cluster) -> None:
    first = Script(trio)
    first.save("relay")
    with dead(trio, 1, 2):
        first.process.kill()
        trio("write", "--wait", "3s", input=json.dumps(record("relay")) + "\n", expect=5)


def test_a_script_that_began_too_late_is_not_told_to_raise_the_lateness(trio: Cluster) -> None:
    trio("at", "now")
    trio("dataset", "set", "live", "--lateness", "1m")
    assert "keep one open" in Script(trio).write(record("relay", time=now(-20)))["error"]


def test_beside_rising_sensors_only_a_script_that_is_open_is_waited_for(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    save(trio, "relay")
    trio.spawn("simulate", "--seconds", 60)
    eventually(lambda: trio("at", "now", "--wait", "500ms", expect=None).returncode == 0)
    script = Script(trio)
    answer = script.write(record("relay", time=now(-1)))
    assert answer["status"] == "late" and "keep one open" in answer["error"]
    eventually(lambda: "relay" in trio("late", "--all").stdout)
    script.save("relay", time=now())
    taken = now()
    assert trio("at", taken, "--wait", "500ms", expect=None).returncode != 0
    script.save("relay", time=taken)


def test_a_killed_script_lets_go_of_an_archives_sensors(trio: Cluster) -> None:
    trio("dataset", "create", "old", "--archive")
    script = Script(trio, "--dataset", "old")
    script.save("relay", seq=1, time=now(-1000))
    script.process.kill()
    second = record("relay", seq=2, time=now(-1000))
    eventually(lambda: verdict(trio, second, "--dataset", "old") == "saved", 20)


def test_a_scripts_late_records_hold_up_no_picture(trio: Cluster, counting: Counting) -> None:
    trio("dataset", "set", "live", "--lateness", "10s")
    trio("sensors", "relay", "--add", "v")
    Gateway(trio, listing(counting))
    eventually(lambda: trio("at", "now", "--wait", "1s", expect=None).returncode == 0)
    script = Script(trio)
    reader = trio.spawn("at", "now", "--sensors", "North", "--wait", "6s")
    for _ in range(50):
        assert script.write(record("relay", time=now(-60)))["status"] == "late"
        time.sleep(0.2)
        if reader.poll() is not None:
            assert reader.returncode == 0, reader.communicate()
            reader = trio.spawn("at", "now", "--sensors", "North", "--wait", "6s")


def test_short_scripts_follow_a_move(cluster: Cluster) -> None:
    for name in (names := [f"relay-{number}" for number in range(4)]):  # It is a race.
        place(cluster, name, 0)
        save(cluster, name)
    cluster("sensors", *names, "--move-to", 1)
    time.sleep(2)
    for _ in range(3):
        for name in names:
            save(cluster, name)
        time.sleep(0.5)

    kill_nodes(cluster, 3, 4, 5)
    assert "saved" not in [verdict(cluster, record(name), "--wait", "2s") for name in names]
