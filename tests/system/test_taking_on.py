"""A Python writer takes on a further sensor, whatever happened to it before."""

import threading
import time
from typing import Any
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, eventually
from nodes import paused
from python_package import freezeframe as ff
from usage import Script, now, place, record


def test_a_sensor_is_taken_on_through_an_outage_that_outlasts_idling(trio: Cluster) -> None:
    trio("sensors", "relay", "breaker", "--add", "v")
    writer = ff.connect(trio.file).writer()
    assert writer.append("relay", {"v": 1}).status == "saved"
    statuses: list[str] = []
    appending = threading.Thread(
        target=lambda: statuses.append(writer.append("breaker", {"v": 1}).status))
    with paused(trio):
        appending.start()
        appending.join(2.5)
    appending.join()
    assert statuses == ["saved"]


@pytest.mark.parametrize("many", [False, True], ids=["append", "append_many"])
@pytest.mark.parametrize("sensor", ["breaker", "new"])
def test_a_sensors_first_timed_record_is_saved_through_an_outage(
        trio: Cluster, sensor: str, many: bool) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    trio("sensors", "relay", "breaker", "--add", "v")
    writer = ff.connect(trio.file).writer()
    assert writer.append("relay", {"v": 1}).status == "saved"
    assert writer.append("relay", {"v": 2}, time=time.time_ns()).status == "saved"

    def append() -> None:
        if many:
            writer.append_many(sensor, {"v": [3]}, time=time.time_ns())
        else:
            writer.append(sensor, {"v": 3}, time=time.time_ns())

    with ThreadPoolExecutor() as pool, paused(trio):
        appended = pool.submit(append)
        time.sleep(2.5)
    appended.result()
    writer.close()


def test_a_new_sensors_line_is_saved_through_an_outage_of_the_directory_alone(
        cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--lateness", "500ms")
    place(cluster, "relay", 1)
    script = Script(cluster)
    script.save("relay")
    script.save("relay", time=now())
    with paused(cluster, 0, 1, 2):
        script.send(record("new", time=now()))
        time.sleep(2.5)
    assert script.answer()["status"] == "saved"


def test_a_denied_sensor_shuts_a_writer_out_of_no_other_and_not_for_good(trio: Cluster) -> None:
    script = Script(trio)
    script.save("theirs")
    done = threading.Event()

    def keep_writing() -> None:
        while not done.wait(0.02):
            script.save("theirs")

    rival = threading.Thread(target=keep_writing)
    rival.start()
    writer = ff.connect(trio.file).writer()
    try:
        with pytest.raises(ff.Denied):
            writer.append("theirs", {"v": 1})
        assert writer.append("mine", {"v": 1}).status == "saved"
    finally:
        done.set()
        rival.join()
    script.process.kill()

    def has_it() -> bool:
        assert writer.append("mine", {"v": 1}).status == "saved"  # So it is never idle.
        try:
            return bool(writer.append("theirs", {"v": 1}).status == "saved")
        except ff.Denied:
            return False

    eventually(has_it)


def test_rows_of_sensors_that_are_taken_on_hold_no_seal(
        trio: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """Or one on-time row would make pictures wait for a whole backlog."""
    native, held = ff._native.Writer, []
    holding_seals = native.holding_seals

    def note(writer: Any, times: Any, append: Any) -> Any:
        held.append(len(times))
        return holding_seals(writer, times, append)

    monkeypatch.setattr(native, "holding_seals", note)
    trio("dataset", "set", "live", "--lateness", "1m")
    with ff.connect(trio.file).writer() as writer:
        assert writer.append("a", {"v": 0}).status == "saved"
        held.clear()
        writer.append_many("a", {"v": [1, 2]}, time=[time.time_ns()] * 2)
        assert not held
        writer.append_many("b", {"v": [1, 2]}, time=[time.time_ns()] * 2)
        assert held == [2]
