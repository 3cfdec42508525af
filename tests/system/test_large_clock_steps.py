"""A time service steps every clock forward by seconds, as when it changes its time scale."""

import sys
import time
from pathlib import Path

from gateways import listing
from harness import ROOT, Cluster, eventually
from known_bugs import known_bug
from pmu import RATE
from scripted_pmu import Counting, magnitude
from site_gateway import Gateway, late_log
from test_corrected_clock import SECOND, shifted
from usage import record, rows, save, verdict

sys.path.insert(0, str(ROOT / "tests" / "audit"))
from audit.shifted_clock import shift_clock  # noqa: E402

__all__ = ["shifted"]
STEP_S = 5


def test_a_gateways_frames_wait_for_the_nodes(shifted: Cluster, counting: Counting,
                                              tmp_path: Path) -> None:
    shifted("dataset", "set", "live", "--lateness", "1s")
    Gateway(shifted, listing(counting))
    with counting.between_reports:
        shift_clock(tmp_path / "clock", STEP_S * SECOND)
        counting.ahead = STEP_S * RATE
    eventually(lambda: len(counting.wild) > 12 * RATE)
    wanted = set(counting.wild[RATE // 2:12 * RATE])
    end = f"@{time.time_ns() + STEP_S * SECOND}"
    assert wanted <= set(map(magnitude, rows(shifted, "range", "@1", end)))
    assert not wanted & set(map(magnitude, late_log(shifted)))


@known_bug("after every clock has stepped forward, a script's timed records are `future`",
           fails_at='== "saved"')
def test_a_scripts_record_has_the_new_time(shifted: Cluster, tmp_path: Path) -> None:
    shifted("dataset", "set", "live", "--lateness", "5s")
    save(shifted, "relay")
    shift_clock(tmp_path / "clock", STEP_S * SECOND)
    now = f"@{time.time_ns() + STEP_S * SECOND}"
    assert verdict(shifted, record("relay", time=now), "--wait", "60s") == "saved"
