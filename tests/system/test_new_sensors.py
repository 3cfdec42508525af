"""A sensor that is new to a running script costs no sound record its place."""

import time

import pytest
from harness import Cluster
from nodes import paused
from python_package import freezeframe as ff
from usage import Script, now, picture, record

BIG = 2**60 + 1


@pytest.mark.parametrize("value", [1, BIG])
def test_write_goes_by_the_types_of_a_sensor_that_was_just_added(trio: Cluster, value: int) -> None:
    script = Script(trio)
    script.save("relay")
    for name in ("a", "b", "c"):  # The script fetches the catalogue once a second anyway.
        trio("sensors", name, "--add", "v:int64")
        stamp = script.save(name, value)
        assert picture(trio, stamp, "--sensors", name)[0]["values"] == {"v": value}


@pytest.mark.parametrize("value", [1, BIG])
def test_python_goes_by_the_types_of_a_sensor_that_was_just_added(trio: Cluster,
                                                                  value: int) -> None:
    with ff.connect(trio.file).writer() as writer:
        for name in ("a", "b", "c"):
            trio("sensors", name, "--add", "v:int64")
            assert writer.append(name, {"v": value}).status == "saved"
    assert [each["values"] for each in picture(trio, "now")] == [{"v": value}] * 3


def test_a_line_that_comes_while_a_sensor_is_registered_is_saved(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "500ms")
    script = Script(trio)
    script.save("relay")
    script.save("relay", time=now())
    with paused(trio):
        script.send(record("new"))
        for _ in range(2):
            time.sleep(0.2)
            script.send(record("relay", time=now()))
        time.sleep(2)
    assert [script.answer()["status"] for _ in range(3)] == ["saved"] * 3


def test_a_new_sensors_lines_keep_their_order_behind_its_registration(trio: Cluster) -> None:
    script = Script(trio)
    script.save("relay")
    with paused(trio):
        for name, value in (("a", "text"), ("b", 1), ("a", 2), ("b", 3), ("a", 4), ("b", "text")):
            script.send(record(name, value))
            time.sleep(0.05)
    answers = [script.answer() for _ in range(6)]
    assert [each["status"] for each in answers] == ["invalid", *["saved"] * 4, "invalid"]
    assert [each["values"]["v"] for each in picture(trio, "now", "--sensors", "[ab]")] in (
        [3, 4], [4, 3])
