"""A capture fills the gap of the sensor that a gateway gave its PMU, or is refused."""

import binascii
import struct
import time
from pathlib import Path

from gateways import MakeDevice, listing, sensors, start, stop
from harness import Cluster
from pmu import RATE, Layout
from usage import rows


def capture(folder: Path, config: bytes, layout: Layout) -> Path:
    """Of a minute ago. It has only the device's bytes, and so names no host."""
    first = (int(time.time()) - 60) * RATE
    (file := folder / "capture.bin").write_bytes(
        config + b"".join(layout.data(first + 2 * n) for n in range(10)))
    return file


def amended(cluster: Cluster) -> set[str]:
    return {row["sensor"] for row in rows(cluster, "late", "now-5m", "now-30s")}


def test_a_capture_that_could_be_of_either_twin_is_refused(
        cluster: Cluster, make_device: MakeDevice, tmp_path: Path) -> None:
    for file in "a.toml", "b.toml":
        stop(start(cluster, listing(make_device()), file))
    assert sorted(sensors(cluster)) == ["North", "North~2"]
    amend = "import", capture(tmp_path, Layout().config(), Layout()), "--amend", "live"
    refusal = cluster(*amend, expect=None)
    assert refusal.returncode != 0 and "--sensor" in refusal.stderr and not amended(cluster)
    cluster(*amend, "--sensor", "North~2")
    assert amended(cluster) == {"North~2"}


def test_a_capture_at_another_rate_is_not_of_the_same_sensor(
        cluster: Cluster, make_device: MakeDevice, tmp_path: Path) -> None:
    stop(start(cluster, listing(make_device())))
    slower = Layout().config()[:-4] + struct.pack(">h", RATE // 2)
    slower += struct.pack(">H", binascii.crc_hqx(slower, 0xFFFF))
    cluster("import", capture(tmp_path, slower, Layout()), "--amend", "live")
    assert amended(cluster) == {"North~2"}


def test_a_capture_follows_a_rename_as_the_gateway_does(
        cluster: Cluster, make_device: MakeDevice, tmp_path: Path) -> None:
    stop(start(cluster, listing(make_device())))
    cluster("sensors", "North", "--rename", "feeder")
    cluster("import", capture(tmp_path, Layout().config(), Layout()), "--amend", "live")
    assert list(sensors(cluster)) == ["feeder"] and len(amended(cluster)) == 1
