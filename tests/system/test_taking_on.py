"""A Python writer takes on a further sensor, whatever happened to it before."""

import threading
from typing import Any

import pytest
from harness import Cluster, eventually
from nodes import paused
from python_package import freezeframe as ff
from usage import Script, now, place, record, write


def outcome(writer: Any, sensor: str, time: str | None = None) -> str:
    try:
        return str(writer.append(sensor, {"v": 1}, time=time).status)
    except ff.Denied as error:
        return str(error)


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


@pytest.mark.parametrize("timed", [False, True])
def test_a_denied_sensor_shuts_a_writer_out_of_no_other_and_not_for_good(
        trio: Cluster, timed: bool) -> None:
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
        if timed:
            assert outcome(writer, "theirs", now()) != "saved"
        else:
            with pytest.raises(ff.Denied):
                writer.append("theirs", {"v": 1})
        assert outcome(writer, "mine") == "saved"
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


def test_a_sensor_is_taken_on_while_another_sensors_group_is_down(cluster: Cluster) -> None:
    place(cluster, "relay", 0)
    place(cluster, "breaker", 1)
    write(cluster, record("breaker"))  # Its writer carries the move out.
    writer = ff.connect(cluster.file).writer()
    with paused(cluster, 3, 4, 5):
        writer.append("breaker", {"v": 1}, time=now())
        assert writer.append("relay", {"v": 1}).status == "saved"
