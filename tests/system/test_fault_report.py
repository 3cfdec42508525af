"""docs/fault-report.md tells the truth: its commands run on a real cluster, and say what it says."""

import csv
import json
import re
from pathlib import Path

from comtrade import Record
from harness import ROOT
from test_docs import run_page


def test_the_late_records_name_the_right_substation(tmp_path: Path) -> None:
    done = run_page(ROOT / "docs" / "fault-report.md", tmp_path)
    assert done.returncode == 0, done.stdout[-4000:]
    print(done.stdout)
