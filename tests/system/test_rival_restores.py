"""Of two restores into one cluster, the later takes over."""

import random
import signal
import time
from pathlib import Path

from harness import PATIENCE_S, Cluster
from usage import MakeCluster, record, save, write


def test_a_restore_that_is_taken_over_ends_with_an_error(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    """It may learn of that with the answer to its last entry, which is a narrow window."""
    save(trio, "bus")
    trio("backup", "--to", first := tmp_path / "first")
    trio("dataset", "create", "west")
    trio("dataset", "drop", "live", "--yes")
    write(trio, record("bus"), args=("--dataset", "west"))
    trio("backup", "--to", second := tmp_path / "second")
    for file in tmp_path.glob("[fs]*/group-*/*"):
        file.unlink()  # So that neither ever ends, and the cluster takes another.

    new, dice = make_cluster(groups=1), random.Random(1)
    began = time.monotonic()
    new("restore", "--from", first, expect=7)
    length = time.monotonic() - began
    for _ in range(80):
        loser = new.spawn("restore", "--from", first)
        time.sleep(dice.uniform(0, length))
        loser.send_signal(signal.SIGSTOP)
        new("restore", "--from", second, expect=None)
        loser.send_signal(signal.SIGCONT)
        error = loser.communicate(timeout=PATIENCE_S)[1]
        assert loser.returncode in (7, 8), error
        if "someone else is restoring" in error:
            break
