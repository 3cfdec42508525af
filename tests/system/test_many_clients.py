"""A group with so many readers and writers that it spares messages for both."""

from pathlib import Path

import pytest
from harness import Program

CROWDED = """
warmup = "500ms"
duration = "2s"
cluster = {{groups = 1, gateways = 6, retention = "forever"}}
sensors = [{{count = 30, rate = 200.0}}]
readers = [{{count = 6, rate = 20.0, wait = "20s"}},
           {{count = 6, rate = 20.0, wait = "20s", subscribe = true}}]
events = [{{at = "400ms", for = "600ms", do = "{fault}"}}]
"""


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_crowded_group_loses_nothing_with_a_replica(freezeframe: Program, tmp_path: Path,
                                                      fault: str) -> None:
    (tmp_path / "crowded.toml").write_text(CROWDED.format(fault=fault))
    report = freezeframe.json("bench", tmp_path / "crowded.toml", "--json")
    assert report["failures"] == []
    assert report["saved"] == 2 * 30 * 200
    assert report["checked"] == report["pictures"] == 2 * 12 * 20
    assert report["epoch_changes"] > 0
