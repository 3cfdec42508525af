"""A busy machine holds tests back, but never all of them."""

import os
import threading
import time
from pathlib import Path

from room import admitted, ticks_in


def test_a_full_machine_runs_only_as_many_as_have_seats(tmp_path: Path) -> None:
    looked, entered = threading.Event(), threading.Event()

    def nothing_spare() -> float:
        looked.set()
        time.sleep(0.01)
        return 0

    def second() -> None:
        with admitted(tmp_path, 1, nothing_spare):
            entered.set()

    with admitted(tmp_path, 1, nothing_spare), admitted(tmp_path, 1, lambda: 1):
        threading.Thread(target=second, daemon=True).start()
        assert looked.wait(30)
        assert not entered.wait(0.1)
    assert entered.wait(30)


def test_waiting_for_the_disk_is_no_room() -> None:
    core = min(os.sched_getaffinity(0))
    assert ticks_in(f"cpu{core} 10 0 5 20 60 0 0 5 0 0\n") == (20, 5, 100)
