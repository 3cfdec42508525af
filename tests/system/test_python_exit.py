"""A program ends well though its other threads are still reading."""

import subprocess
import sys
from pathlib import Path

from harness import Cluster
from python_package import freezeframe
from usage import save

PROGRAM = """
import freezeframe, pandas, sys, threading
store, has_read = freezeframe.connect(sys.argv[1]), threading.Event()
def follow():
    for _ in store.subscribe(1000):
        has_read.set()
threading.Thread(target=follow, daemon=True).start()
has_read.wait()
"""


def test_a_program_exits_cleanly_beside_a_daemon_that_subscribes(trio: Cluster) -> None:
    save(trio, "a")
    package = Path(str(freezeframe.__file__)).parents[1]
    subprocess.run([sys.executable, "-c", PROGRAM, trio.file], check=True, timeout=120,
                   env={**trio.env, "PYTHONPATH": str(package)})
