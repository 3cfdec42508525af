"""A time service steps the one clock of the nodes, the gateways and their sensors."""

import json
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, Cluster, eventually
from usage import records_stored

sys.path.insert(0, str(ROOT / "tests" / "audit"))
from audit.shifted_clock import shift_clock, shifted_clock_env  # noqa: E402

SECOND = 10**9


@pytest.fixture
def shifted(tmp_path: Path) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path / "cluster", groups=1)) as cluster:
        cluster.env |= shifted_clock_env(PROGRAM, tmp_path / "clock")
        cluster.up()
        yield cluster


def test_a_step_past_the_grace_makes_no_record_late(shifted: Cluster, tmp_path: Path) -> None:
    shifted("dataset", "set", "live", "--lateness", "2s")
    scenario = tmp_path / "load.toml"
    scenario.write_text("readers = []\ncluster = {groups = 1, gateways = 1}\n"
                        "sensors = [{count = 20, rate = 100.0}]\n")
    load = shifted.spawn("simulate", scenario, "--seconds", 12, "--json")
    eventually(lambda: records_stored(shifted))
    shift_clock(tmp_path / "clock", 7 * SECOND // 10)

    report = json.loads(load.communicate(timeout=PATIENCE_S)[0])
    assert (report["saved"], report["rejected"]) == (12 * 20 * 100, 0)
