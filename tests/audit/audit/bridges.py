"""Writers with spools, and a consumer of all that they write, in a dataset of their own.

Each sender gives a line again until it is accepted, as an agent does. The consumer keeps a batch
only together with its cursor. Any of the three may be killed, and is then started again.
"""

import contextlib
import http.client
import itertools
import json
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from .asking import HTTP_PORT
from .jobs import start, wait_for
from .record import Breach, Record
from .scene import Scene
from .site import HUB, PATIENCE_S, Client, Process, private_host

BRIDGED = "bridged"
FIELDS = ["a", "b", "c"]
KEPT = ["saved", "late", "spooled"]

Value = tuple[str, int]  # Its sensor, and the number of its line.


def _values_in(records: Iterable[Any]) -> list[Value]:
    return [(each["sensor"], each["values"]["value"]) for each in records]


def check_bridged(accepted: list[Value], stored: list[Value], hidden: list[Value],
                  consumed: list[Value]) -> Iterator[Breach]:
    """`stored` is the view with late records, and `hidden` the rest of the late log."""
    if lost := sorted({*accepted} - {*stored, *hidden}):
        yield Breach("D86", f"{len(lost)} values were accepted and are not stored: {lost[:3]}")
    if doubled := sorted(value for value, count in Counter(stored).items() if count > 1):
        yield Breach("D86", f"{len(doubled)} values are stored twice: {doubled[:3]}")
    for what, wrong in (("missed", Counter(stored) - Counter(consumed)),
                        ("got too often", Counter(consumed) - Counter(stored))):
        if wrong:
            yield Breach("D87", f"the consumer {what} {len(wrong)} values: {sorted(wrong)[:3]}")


class Bridges:
    def __init__(self, client: Client, record: Record) -> None:
        self._client, self._record = client, record
        self._spool = client.disk(HUB) / "bridges"
        self._host = private_host()
        # Before any line's time, and before any revision, which trails the clock by the lateness.
        self._began = f"@{time.time_ns() - 120 * 10**9}"
        self._resume = ["--from", self._began]
        self._processes: dict[str, Process] = {}
        self._stopping = threading.Event()
        self._accepted: list[Value] = []
        self._consumed: list[Value] = []

    def kill_bridge(self, scene: Scene) -> None:
        name = scene.draw.choice(sorted(self._processes))
        scene.site.note(f"the bridges' `{name}` is killed")
        self._processes[name].kill()

    def _running(self, name: str, *args: object) -> Process:
        if name not in self._processes or self._processes[name].poll() is not None:
            self._processes[name] = self._client.spawn(
                HUB, name, *args, "--dataset", BRIDGED, stdin=subprocess.PIPE,
                stdout=subprocess.PIPE, bufsize=0 if name == "write" else -1)
        return self._processes[name]

    def _post(self, line: bytes) -> bool:
        self._running("serve", "--listen", self._host, "--port", HTTP_PORT, "--allow-writes",
                      "--spool", self._spool)
        with contextlib.closing(http.client.HTTPConnection(self._host, HTTP_PORT)) as connection:
            connection.request("POST", f"/api/v2/write?bucket={BRIDGED}", line)
            return connection.getresponse().status == 204

    def _pipe(self, line: bytes) -> bool:
        writer = self._running("write", "--format", "line", "--slot", "pipe",
                               "--spool", self._spool)
        assert writer.stdin and writer.stdout
        writer.stdin.write(line)
        answer = writer.stdout.readline()
        return answer.endswith(b"\n") and json.loads(answer)["status"] in KEPT

    def _send(self, series: str, send: Callable[[bytes], bool]) -> None:
        """Every tenth line is a minute old, and so is late."""
        def is_accepted(line: bytes) -> bool:
            with contextlib.suppress(OSError, http.client.HTTPException):
                return send(line)
            return False

        for number in itertools.count():
            fields = ",".join(f"{field}={number}i" for field in FIELDS)
            at = time.time_ns() - (60 * 10**9 if number % 10 == 9 else 0)
            wait_for(self._record, f"the bridge '{series}'",
                     lambda: is_accepted(f"{series} {fields} {at}\n".encode()))
            self._accepted += [(f"{series}/{field}", number) for field in FIELDS]
            # Sending it again starts a writer that has been killed since, and so sends its spool.
            if self._stopping.wait(0.02) and is_accepted(f"{series} {fields} {at}\n".encode()):
                return

    def _take_batches(self, lines: Iterable[bytes]) -> None:
        batch: list[Any] = []
        for each in map(json.loads, (line for line in lines if line.endswith(b"\n"))):
            if "cursor" in each:
                self._consumed += _values_in(batch)
                self._resume, batch = ["--cursor", each["cursor"]], []
                if self._stopping.is_set():
                    return
            else:
                batch.append(each)

    def _consume(self) -> None:
        while not self._stopping.wait(0.1):
            with self._running("changes", *self._resume, "--follow", "--with-late",
                               "--json") as feed:
                self._take_batches(feed.stdout or [])
                feed.kill()

    def _read(self, *args: object) -> list[bytes]:
        done = self._client.run(*args, "--dataset", BRIDGED, "--json", "--wait", f"{PATIENCE_S}s")
        done.check_returncode()
        return done.stdout.splitlines(keepends=True)

    def _check(self) -> None:
        wait_for(self._record, "the spools to be sent",
                 lambda: not any(self._spool.glob("*/*.spool")))
        end = f"@{time.time_ns() + 10**9}"
        self._stopping.clear()
        self._take_batches(self._read("changes", *self._resume, "--to", end, "--with-late"))
        stored = self._read("range", self._began, end, "--with-late")
        self._record.breaches += check_bridged(
            self._accepted, _values_in(map(json.loads, stored)),
            _values_in(map(json.loads, self._read("late", "--all"))), self._consumed)
        self._client.note(f"the bridges had {len(self._accepted)} values accepted")

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        threads = [start(self._record, self._send, "posted", self._post),
                   start(self._record, self._send, "piped", self._pipe),
                   start(self._record, self._consume)]
        try:
            wait_for(self._record, "the bridges' first values", lambda: self._consumed)
            yield
            self._stopping.set()
            for thread in threads:
                thread.join(2 * PATIENCE_S)
            self._check()
        finally:
            self._stopping.set()
            for process in self._processes.values():
                process.kill()
