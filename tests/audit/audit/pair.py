"""Two gateways that stand by for each other, each started again whenever it ends."""

import contextlib
import json
import signal
import subprocess
import threading
import time
from collections.abc import Iterator

from .concentrator import Switch
from .frames import BOTH, NEVER, PMU_LATENESS, PMUS, Failure, Span
from .jobs import wait_for
from .record import Record
from .site import GATEWAYS, PATIENCE_S, Client, Process
from .values import nanos

DEVICE_PORT = 4712  # And the next, for the second gateway.
HARMLESS_PAUSE = 300_000_000  # The grace is 500 ms.


class Pair:
    def __init__(self, client: Client, record: Record) -> None:
        self._client, self._record = client, record
        self.switch = Switch()
        self.processes: dict[str, Process] = {}
        self.failures: list[Failure] = []
        self.splits: list[tuple[int, int]] = []
        self.kills: list[tuple[int, int]] = []
        self._down_since: dict[str, int] = dict.fromkeys(GATEWAYS, 0)
        self._ended: set[Process] = set()
        self._ending = threading.Lock()
        self._turn = threading.Lock()
        self._stopping = False

    def keep_running(self, host: str) -> None:
        config = self._client.folder / f"{host}.toml"
        device = f"{self._client.address}:{DEVICE_PORT + GATEWAYS.index(host)}"
        config.write_text(
            f'dataset = "{PMUS}"\nslot = "pair"\nstandby = true\ndevices = ["{device}"]\n')
        while not self._stopping:
            with self._client.spawn(host, "gateway", config, "--json",
                                    stdout=subprocess.PIPE) as process:
                self.processes[host] = process
                for line in process.stdout or ():
                    self._take_report(host, process, json.loads(line))
            if process.returncode not in (0, -signal.SIGKILL):
                self._record.troubles.append(f"{host} exited {process.returncode}")
            self._client.cut_power(host)

    def _take_report(self, host: str, process: Process, report: dict[str, object]) -> None:
        if report["state"] == "ready":
            with self._ending:
                if process not in self._ended:  # Its last words say nothing of its successor.
                    self.failed(host, self._down_since.pop(host, NEVER))
        elif report.get("lost"):  # No buffer is ever full here.
            self._record.troubles.append(f"{host} counted records as lost: {report}")

    def failed(self, host: str, since: int, lingers: bool = False,
               wrong_clock: bool = False) -> None:
        """What `lingers`, as a cut link does, and anything on a busy machine, ends a bit later."""
        ended = time.time_ns() + PMU_LATENESS * (lingers or not self._record.timed)
        self.failures.append(Failure(GATEWAYS.index(host), since, ended, wrong_clock))

    def is_ready(self) -> bool:
        return not self._down_since

    @contextlib.contextmanager
    def turn(self) -> Iterator[None]:
        """Both have started, though either may still hold frames that the other never had."""
        with self._turn:
            wait_for(self._record, "both gateways to be ready", self.is_ready)
            yield

    @contextlib.contextmanager
    def failing(self, hosts: list[str], lingers: bool = False) -> Iterator[None]:
        """A pause far within the grace is no failure, unless a busy machine may add to it."""
        began = time.time_ns()
        yield
        if lingers or not self._record.timed or time.time_ns() - began > HARMLESS_PAUSE:
            for host in hosts:
                self.failed(host, began, lingers)

    def await_successor(self, host: str) -> None:
        """Returns as soon as the run after one that has just ended hears the device."""
        bit, listening = 1 << GATEWAYS.index(host), self.switch.listening
        ended = self.processes[host]
        deadline = time.monotonic() + PATIENCE_S
        while self.processes[host].poll() is not None or not listening.value & bit:
            assert time.monotonic() < deadline, f"nothing on {host} has followed {ended}"
            time.sleep(0.005)

    @contextlib.contextmanager
    def sending_to(self, gateways: int) -> Iterator[None]:
        """With none, it returns once they have had all that went before."""
        began = time.time_ns()
        self.switch.silent.clear()
        self.switch.sends_to.value = gateways
        assert gateways or self.switch.silent.wait(PATIENCE_S), "a gateway does not read"
        yield
        self.switch.sends_to.value = BOTH
        if gateways:
            self.splits.append((began, time.time_ns() + HARMLESS_PAUSE))

    def end(self, hosts: list[str], how: signal.Signals = signal.SIGKILL) -> None:
        processes = [self.processes[host] for host in hosts]
        for host, process in zip(hosts, processes):
            with self._ending:
                self._ended.add(process)
                self._down_since.setdefault(host, time.time_ns())
            if how == signal.SIGKILL:
                self.kills.append((gateway := GATEWAYS.index(host), now := time.time_ns()))
                self.switch.kills.put((1 << gateway, now))
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait(PATIENCE_S)

    def stop(self) -> None:
        self._stopping = True
        self.end(GATEWAYS, signal.SIGTERM)

    def spans_reported(self) -> list[Span]:
        events = [(gateway, json.loads(line)) for gateway, host in enumerate(GATEWAYS)
                  for line in (self._client.folder / f"{host}.log").read_text().splitlines()
                  if '"span_may_be_lost"' in line]
        return [Span(gateway, nanos(each["from"]), nanos(each["to"])) for gateway, each in events]
