"""The mark of an open bug excuses one failure, and no other."""

import os
import subprocess
import sys
from pathlib import Path

TESTS = """
from known_bugs import known_bug

def check(set_up, answer):
    assert set_up
    assert answer / 1 == 42

@known_bug("a wrong answer", fails_at="== 42")
def test_stated(): check(True, 41)

@known_bug("a wrong answer", fails_at="== 42")
def test_broken_set_up(): check(False, 41)

@known_bug("a wrong answer", fails_at="== 42")
def test_exception(): check(True, None)
"""


def test_only_the_stated_failure_is_expected(tmp_path: Path) -> None:
    (tmp_path / "test_marked.py").write_text(TESTS)
    done = subprocess.run([sys.executable, "-m", "pytest", "-p", "conftest", "-rxf"], cwd=tmp_path,
                          env=os.environ | {"PYTHONPATH": str(Path(__file__).parent)},
                          capture_output=True, text=True)
    assert done.returncode == 1
    for line in ("XFAIL test_marked.py::test_stated", "FAILED test_marked.py::test_broken_set_up",
                 "FAILED test_marked.py::test_exception"):
        assert line in done.stdout
