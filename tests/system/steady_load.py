"""A writer and a reader that keep a cluster busy, and then account for every record."""

import json
import threading
import time
from collections.abc import Container, Iterable
from types import TracebackType
from typing import Any

from harness import PATIENCE_S, Program

SENSORS = 20


class SteadyLoad:
    """While the block runs, writes about 4,000 records a second and reads live pictures.

    On leaving it, checks that every record was saved and is on every replica, and that no read
    failed or showed anything but the latest saved record of each sensor.
    """

    def __init__(self, cluster: Program, others: Container[str] = (), since: str = "@0") -> None:
        self._cluster = cluster
        self._others = others  # Sensors that the test writes itself.
        self._since = since  # The end of any lost span.
        self._stopping = threading.Event()
        self._writer = cluster.spawn("write")
        self._sent = 0
        self._answers: list[Any] = []
        self._reads: list[Any] = []
        self._threads = [threading.Thread(target=job, daemon=True)
                         for job in (self._write, self._take_answers, self._read)]

    def __enter__(self) -> "SteadyLoad":
        for thread in self._threads:
            thread.start()
        self.wait_for_progress()
        return self

    def __exit__(self, kind: object, error: object, trace: TracebackType | None) -> None:
        self._stopping.set()
        if error is None:
            for thread in self._threads:
                thread.join(PATIENCE_S)
            self._check_records()
            self._check_pictures()

    def wait_for_progress(self) -> None:
        """Returns once a record sent, and a read begun, after this call have been answered."""
        sent, reads = self._sent, len(self._reads)
        deadline = time.monotonic() + PATIENCE_S
        while len(self._answers) <= sent or len(self._reads) <= reads + 1:
            assert self._writer.poll() is None, self._errors()
            assert time.monotonic() < deadline, "the load makes no progress"
            time.sleep(0.01)

    def _errors(self) -> str:
        return str(self._writer.stderr.read()) if self._writer.stderr else ""

    def _write(self) -> None:
        assert self._writer.stdin
        with self._writer.stdin as lines:
            while not self._stopping.wait(0.005):
                for sensor in range(SENSORS):
                    record = {"sensor": f"load-{sensor}", "values": {"n": self._sent}}
                    print(json.dumps(record), file=lines)
                    self._sent += 1
                lines.flush()

    def _take_answers(self) -> None:
        assert self._writer.stdout
        for line in self._writer.stdout:
            self._answers.append(json.loads(line))

    def _read(self) -> None:
        while not self._stopping.wait(0.02):
            self._reads.append(
                self._cluster.run("at", "now", "--format", "json", "--wait", "60s", expect=None))

    def _check_records(self) -> None:
        assert self._writer.wait(PATIENCE_S) == 0, self._errors()
        assert [answer["status"] for answer in self._answers] == ["saved"] * self._sent
        saved = {n: answer["stamp"] for n, answer in enumerate(self._answers)}
        for replica in range(3):
            lines = self._cluster.run("range", self._since, max(saved.values()), "--json",
                                      "--replica", replica, "--wait", "60s").stdout.splitlines()
            ours = self._ours(map(json.loads, lines))
            stored = sorted((int(r["values"]["n"]), r["stamp"]) for r in ours)
            assert stored == sorted(saved.items()), f"replica {replica}"

    def _check_pictures(self) -> None:
        for read in self._reads:
            assert read.returncode == 0, read.stderr
            picture = json.loads(read.stdout)
            latest = {n % SENSORS: n for n, answer in enumerate(self._answers)
                      if answer["stamp"] <= picture["at"]}
            shown = sorted(r["values"]["n"] for r in self._ours(picture["records"]))
            assert shown == sorted(latest.values())

    def _ours(self, records: Iterable[Any]) -> list[Any]:
        return [record for record in records if record["sensor"] not in self._others]
