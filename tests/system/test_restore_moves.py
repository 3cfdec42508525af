"""A restore forgets the records past its instant, even those that a move's note tells of."""

import time
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster
from usage import MakeCluster, Script, nanos, now, place, record, write


@pytest.mark.parametrize("route", [[1], [1, 0, 2]], ids=["once", "there_and_back_and_on"])
@pytest.mark.parametrize("retention", ["forever", "8s"], ids=["in_the_log", "in_the_base"])
def test_a_moved_sensor_goes_on_from_its_last_restored_record(
        make_cluster: MakeCluster, tmp_path: Path, route: list[int], retention: str) -> None:
    cluster = make_cluster(groups=3)
    cluster("dataset", "set", "live", "--max-skew", "5m", "--retention", retention, "--yes")
    place(cluster, "relay", 0)
    script = Script(cluster)

    def move(group: int) -> None:
        cluster("sensors", "relay", "--move-to", group)
        time.sleep(1.5)

    script.save("relay", session=1, seq=1)
    move(route[0] if len(route) > 1 else 0)
    stamp = script.save("relay", session=1, seq=5)
    for seq, group in enumerate(route[1:] or route, 6):
        script.save("relay", session=1, seq=seq, time=now(200 + seq))
        move(group)
    script.close()
    cluster("backup", "--to", tmp_path / "vault")

    restored = make_cluster(groups=1)
    restored("restore", "--from", tmp_path / "vault")

    def send(to: Cluster, seq: int) -> Any:
        return write(to, record("relay", session=1, seq=seq))[0]

    assert send(restored, 4)["status"] == "out_of_order"
    assert send(restored, 5)["stamp"] == stamp
    for seq in 6, 7:
        answer = send(restored, seq)
        assert answer["status"] == "saved" and nanos(answer["stamp"]) < nanos(now(100))
