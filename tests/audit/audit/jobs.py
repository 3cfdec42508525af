"""Runs a client beside the others, and notes it in the record if it fails or hangs."""

import multiprocessing
import pickle
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .record import Record
from .site import PATIENCE_S

SPAWN = multiprocessing.get_context("spawn")


class Flag:
    """An event between processes. The library's hangs when it is set, if a waiter has crashed."""

    def __init__(self) -> None:
        self._raised = SPAWN.Value("b", 0, lock=False)

    def set(self) -> None:
        self._raised.value = 1

    def is_set(self) -> bool:
        return bool(self._raised.value)

    def wait(self, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not self.is_set() and (left := deadline - time.monotonic()) > 0:
            time.sleep(min(left, 0.1))
        return self.is_set()


def start(record: Record, job: Callable[..., None], *args: object) -> threading.Thread:
    def guarded() -> None:
        try:
            job(*args)
        except Exception:
            record.troubles.append(traceback.format_exc())

    thread = threading.Thread(target=guarded, name=job.__name__, daemon=True)
    thread.start()
    return thread


def wait_for(record: Record, what: str, done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not done():
        if time.monotonic() > deadline:
            record.troubles.append(f"waited in vain for {what}")
            return
        time.sleep(0.1)


def _work(path: Path, job: Callable[..., object], args: tuple[object, ...], stop: Flag) -> None:
    try:
        outcome = job(*args, stop), ""
    except Exception:
        outcome = None, f"at {time.time_ns()}: {traceback.format_exc()}"
    with open(path, "wb") as file:
        pickle.dump(outcome, file)


class Worker:
    """A client too busy to share an interpreter. The job's last argument tells it to stop."""

    def __init__(self, record: Record, folder: Path, job: Callable[..., object],
                 *args: object) -> None:
        self._record, self._name = record, job.__name__
        self._path = Path(tempfile.mkdtemp(dir=folder)) / "outcome"
        self.stopping = Flag()
        self.process = SPAWN.Process(target=_work, args=(self._path, job, args, self.stopping),
                                     daemon=True)
        self.process.start()

    def finish(self) -> Any:
        """What the job returned, or None if it failed."""
        self.stopping.set()
        self.process.join(3 * PATIENCE_S)
        if self.process.exitcode != 0:
            self._record.troubles.append(f"`{self._name}` has exit code {self.process.exitcode}")
            self.process.kill()
            return None
        with open(self._path, "rb") as file:
            result, trouble = pickle.load(file)
        self._path.unlink()
        self._record.troubles += [trouble] if trouble else []
        return result
