"""Two gateways that stand by for each other, each started again whenever it ends."""

import contextlib
import json
import signal
import subprocess
import threading
import time
from collections.abc import Iterator

from .frames import NEVER, PMUS, WIDTH
from .record import UNAVAILABLE, UNSAFE, Record
from .site import GATEWAYS, PATIENCE_S, Client, Process


class Pair:
    def __init__(self, client: Client, record: Record, device: str, rate: int) -> None:
        self._client, self._record = client, record
        self._period = 10**9 // rate
        self._settled: tuple[int, int] | None = None  # An instant, and the records up to it.
        self._config = client.folder / "devices.toml"
        self._config.write_text(f'dataset = "{PMUS}"\nstandby = true\ndevices = ["{device}"]\n')
        self.processes: dict[str, Process] = {}
        self.ready_at = dict.fromkeys(GATEWAYS, NEVER)
        self._turn = threading.Lock()
        self._stopping = False

    def keep_running(self, host: str) -> None:
        while not self._stopping:
            with self._client.spawn(host, "gateway", self._config,
                                    stdout=subprocess.PIPE) as process:
                self.processes[host] = process
                assert process.stdout
                if ready := process.stdout.readline().startswith(b"ready"):
                    self.ready_at[host] = time.time_ns()
                process.stdout.read()
            self.ready_at[host] = NEVER
            refused_to_start = not ready and process.returncode in (UNAVAILABLE, UNSAFE)
            if not (refused_to_start or self._stopping or process.returncode == -signal.SIGKILL):
                self._record.troubles.append(f"{host} exited {process.returncode}")

    def is_redundant(self) -> bool:
        """Every frame that only one of them heard is stored or logged, so either may fail."""
        if (since := max(self.ready_at.values())) == NEVER:
            return False
        digest = self._client.run("digest", f"@{since}", "--dataset", PMUS, "--json")
        if digest.returncode != 0:
            return False
        stored = json.loads(digest.stdout)["records"]
        start, before = self._settled or (since, stored)
        if unstored := (since // self._period - start // self._period) * WIDTH - stored + before:
            late = self._client.run("late", f"@{start}", f"@{since}", "--dataset", PMUS,
                                    "--all", "--json")
            if late.stdout.count(b"\n") < unstored:
                return False
        self._settled = since, stored
        return True

    @contextlib.contextmanager
    def one_may_fail(self) -> Iterator[None]:
        with self._turn:
            deadline = time.monotonic() + PATIENCE_S
            while not self.is_redundant():
                assert time.monotonic() < deadline, f"frames after {self._settled} are not kept"
                time.sleep(0.1)
            yield

    def kill(self, host: str) -> None:
        self.ready_at[host] = NEVER
        self.processes[host].kill()

    def stop(self) -> None:
        self._stopping = True
        for process in self.processes.values():
            process.terminate()
