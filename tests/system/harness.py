"""Runs the program, and clusters of real node processes, for the system tests."""

import contextlib
import ctypes
import fcntl
import itertools
import json
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("FREEZEFRAME_PROGRAM", ROOT / "build" / "freezeframe"))

# conda-forge builds Python without `os.pidfd_open`.
SYS_PIDFD_OPEN = 434

# Far beyond what anything needs: it is there so that a hang fails instead of lasting.
PATIENCE_S = 120.0

FLOCK = struct.Struct("hhqqi4x")  # type, whence, start, length, pid


def eventually(check: Callable[[], Any], timeout: float = 60.0) -> Any:
    """Repeats `check` until it returns something true and raises no AssertionError."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            result = check()
            assert result, f"still {result!r} after {timeout} s"
            return result
        except AssertionError:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.02)


def _claim_a_number(claim: socket.socket) -> int:
    for number in random.SystemRandom().sample(range(1, 255), 254):
        with contextlib.suppress(OSError):
            claim.bind(f"\0freezeframe-tests-{number}")
            return number
    raise RuntimeError("at most 254 processes may run tests at once")


# No other process that runs tests has this number, for as long as the socket is open.
OWN_NUMBER = _claim_a_number(_claim := socket.socket(socket.AF_UNIX))
_subnets = itertools.cycle(range(256))


def private_host() -> str:
    """A loopback address, in a /24 that no test which runs at the same time is given."""
    return f"127.{OWN_NUMBER}.{next(_subnets)}.{random.SystemRandom().randint(1, 254)}"


def _has_a_running_thread(pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (thread / "stat").read_text().rpartition(")")[2].split()[0] not in "TtZX":
                    return True
    return False


def pause_process(pid: int) -> None:
    """Returns once it has stopped. SIGCONT makes it go on.

    Linux gives SIGSTOP to one thread, and the others run on until that one has had a core.
    """
    os.kill(pid, signal.SIGSTOP)
    deadline = time.monotonic() + PATIENCE_S
    while _has_a_running_thread(pid):
        assert time.monotonic() < deadline, f"process {pid} does not stop"
        time.sleep(0.0002)


def end_process(pid: int, how: signal.Signals = signal.SIGKILL) -> None:
    """Returns once it is gone, with its locks and ports."""
    handle = ctypes.CDLL(None).syscall(SYS_PIDFD_OPEN, pid, 0)
    os.kill(pid, how)
    ended, _, _ = select.select([handle], [], [], PATIENCE_S)
    os.close(handle)
    assert ended, f"process {pid} outlived {how.name}"


class Program:
    """The `freezeframe` command, with no cluster unless the arguments name one.

    Each run has a session to itself, as each node has. Linux may share the cores out by session,
    and a hundred processes in one would wait twenty times as long for a core as the nodes do.
    """

    def __init__(self) -> None:
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("FREEZEFRAME_")}
        # No test judges speed, so none needs to push aside whatever else the machine is doing.
        self.env["FREEZEFRAME_REALTIME"] = os.environ.get("FREEZEFRAME_REALTIME", "0")
        self._spawned: list[subprocess.Popen[Any]] = []

    def run(self, *args: object, input: str | bytes | None = None, expect: int | None = 0,
            text: bool = True, env: Mapping[str, str] | None = None,
            timeout: float = PATIENCE_S) -> subprocess.CompletedProcess[Any]:
        """Runs a command to its end, and checks its exit code unless `expect` is None."""
        done = subprocess.run(
            [PROGRAM, *map(str, args)], input=input or ("" if text else b""), text=text,
            capture_output=True, env={**self.env, **(env or {})}, timeout=timeout,
            start_new_session=True)
        assert expect in (None, done.returncode), (
            f"{args} exited {done.returncode}, not {expect}\n{done.stdout[-2000:]}\n{done.stderr}")
        return done

    __call__ = run

    def json(self, *args: object, **options: Any) -> Any:
        """Runs a command and parses its output. The arguments must ask for JSON."""
        return json.loads(self.run(*args, **options).stdout)

    def spawn(self, *args: object, **options: Any) -> subprocess.Popen[Any]:
        """Starts a command with text pipes. It is killed when the test ends."""
        defaults: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        defaults.update(text=True, env=self.env, start_new_session=True)
        process = subprocess.Popen([str(PROGRAM), *map(str, args)], **(defaults | options))
        self._spawned.append(process)
        return process

    def close(self) -> None:
        for process in self._spawned:
            process.kill()
            with contextlib.suppress(BrokenPipeError), process:
                pass


class Cluster(Program):
    """A local cluster. Commands run through it talk to that cluster."""

    PORT = 7400

    def __init__(self, folder: Path, groups: int = 2, spares: int = 0, tls: bool = False) -> None:
        super().__init__()
        self.dir = folder
        self.file = folder / "cluster.toml"
        self.host = private_host()
        self.groups = groups
        self.spares = spares
        self.tls = tls
        self.env["FREEZEFRAME_CLUSTER"] = str(self.file)

    @property
    def nodes(self) -> range:
        return range(3 * self.groups + self.spares)

    def up(self, expect: int | None = 0) -> subprocess.CompletedProcess[Any]:
        """Starts whichever nodes are not running."""
        return self.run("local", "up", "--dir", self.dir, "--groups", self.groups, "--spares",
                        self.spares, "--host", self.host, "--port", self.PORT,
                        *(["--tls"] if self.tls else []), expect=expect)

    def down(self) -> None:
        self.run("local", "down", "--dir", self.dir)

    def address(self, node: int) -> tuple[str, int]:
        return self.host, self.PORT + node

    def data_dir(self, node: int) -> Path:
        return self.dir / f"node-{node}"

    def log(self, node: int) -> str:
        return (self.dir / f"node-{node}.log").read_text()

    def pid(self, node: int) -> int:
        """The node's process, running or paused: the one that holds its folder's lock."""
        return self.pid_in(self.data_dir(node))

    @staticmethod
    def pid_in(folder: Path) -> int:
        with open(folder / ".lock") as lock:
            answer = fcntl.fcntl(lock, fcntl.F_GETLK, FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
        kind, _, _, _, pid = FLOCK.unpack(answer)
        assert kind != fcntl.F_UNLCK, f"{folder.name} is not running"
        return int(pid)

    def pause(self, node: int) -> None:
        pause_process(self.pid(node))

    def resume(self, node: int) -> None:
        os.kill(self.pid(node), signal.SIGCONT)

    @contextlib.contextmanager
    def paused(self, node: int) -> Iterator[None]:
        self.pause(node)
        try:
            yield
        finally:
            self.resume(node)

    def kill(self, node: int, how: signal.Signals = signal.SIGKILL) -> None:
        """Returns once the process is gone. `up` starts it again."""
        end_process(self.pid(node), how)

    def reset(self, node: int) -> None:
        """As a reset of its machine would, kills it and takes what it kept in memory."""
        self.kill(node)
        for owner in Path(f"/dev/shm/freezeframe-notes-{os.geteuid()}").glob("*/data"):
            if owner.resolve() == self.data_dir(node).resolve():
                shutil.rmtree(owner.parent)

    def wipe(self, node: int) -> None:
        """Kills the node if it is running, and empties its disk."""
        with contextlib.suppress(AssertionError):
            self.kill(node)
        shutil.rmtree(self.data_dir(node))

    def close(self) -> None:
        super().close()
        if self.file.exists():
            self.down()
        for log in sorted(self.dir.glob("node-*.log")):
            print(f"---- {log.name}\n{log.read_text()[-3000:]}")
