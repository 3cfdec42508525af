"""A running script writes the sensor that a name means."""

from collections.abc import Callable

import pytest
from harness import Cluster, eventually
from python_package import freezeframe
from usage import Script, picture


def saver(cluster: Cluster, way: str) -> Callable[[float], object]:
    if way == "write":
        script = Script(cluster)
        return lambda value: script.save("relay", value)
    writer = freezeframe.connect(cluster.file).writer()

    def save(value: float) -> None:
        if way == "append":
            writer.append("relay", {"v": value})
        else:
            writer.append_many(["relay"], {"v": [value]})
        writer.flush()

    return save


@pytest.mark.parametrize("way", ["write", "append", "append_many"])
def test_a_name_follows_its_sensor_until_another_has_it(trio: Cluster, way: str) -> None:
    save = saver(trio, way)

    def latest_after(value: float) -> dict[str, float]:
        save(value)
        return {row["sensor"]: row["values"]["v"] for row in picture(trio, "now")}

    assert latest_after(1.0) == {"relay": 1}
    trio("sensors", "relay", "--rename", "old")
    eventually(lambda: latest_after(2.0) == {"old": 2})
    trio("sensors", "relay", "--add", "v")
    eventually(lambda: latest_after(3.0).get("relay") == 3, 20)


def test_declaring_a_name_that_was_just_freed_makes_a_new_sensor(trio: Cluster) -> None:
    with freezeframe.connect(trio.file).writer() as writer:
        writer.append("relay", {"v": 1.0})
        writer.flush()
        trio("sensors", "relay", "--rename", "old")
        writer.declare("relay", {"v": "float64"})
        writer.append("relay", {"v": 2.0})
    assert {row["sensor"]: row["values"]["v"] for row in picture(trio, "now")} == {
        "old": 1, "relay": 2}
