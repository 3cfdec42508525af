"""A benchmark with `rewrite` pays for blocks, however short its retention."""

import json
from pathlib import Path

from harness import Program

# A record takes 4 kB, so the log passes the size at which it is rewritten within three seconds.
WIDE = """
warmup = "500ms"
duration = "5s"
[cluster]
groups = 1
gateways = 1
lateness = "2s"
retention = "500ms"
rewrite = true
[[sensors]]
count = 20
rate = 150.0
channels = 1000
"""


def test_blocks_are_written_under_a_short_retention(freezeframe: Program, tmp_path: Path) -> None:
    (tmp_path / "wide.toml").write_text(WIDE)
    run = freezeframe.spawn("bench", tmp_path / "wide.toml", "--json", "--dir", tmp_path)
    blocks: set[Path] = set()
    while run.poll() is None and not blocks:
        blocks = set(tmp_path.glob("*/node-0/group-0/history/*"))
    report = json.loads(run.communicate()[0])
    assert blocks
    assert report["wrong_answers"] == report["lost_saved"] == 0
    cores = report["cpu_ns_per_record"] * report["records_per_s"] / 1e9
    assert abs(cores - report["cpu_cores"]) <= 0.011


def test_nodes_that_the_run_does_not_start_cannot_be_made_to(freezeframe: Program,
                                                             tmp_path: Path) -> None:
    (tmp_path / "wide.toml").write_text(WIDE)
    refused = freezeframe("bench", tmp_path / "wide.toml", "--cluster", tmp_path / "cluster.toml",
                          "--listen", "127.0.0.1:7399", expect=2)
    assert "cannot set `rewrite`" in refused.stderr
