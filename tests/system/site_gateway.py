"""A `gateway` with a folder of its own, as at a site, whose log can be read while it runs."""

import contextlib
import json
import re
import select
import signal
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from gateways import settings
from harness import PATIENCE_S, Cluster, eventually, pause_process
from usage import nanos, rows


class Gateway:
    """Runs of one `name` have the same file, and so the same spool."""

    def __init__(self, cluster: Cluster, text: str, name: str = "site", wait: bool = True,
                 env: Mapping[str, str] | None = None) -> None:
        self.folder = cluster.dir / name
        self.folder.mkdir(exist_ok=True)
        self._log = self.folder / f"run-{len(list(self.folder.glob('run-*')))}.log"
        with open(self._log, "w") as log:
            self.process = cluster.spawn(
                "gateway", settings(cluster, text, f"{name}/gateway.toml"), "--json", stderr=log,
                env={**cluster.env, "STATE_DIRECTORY": str(self.folder), **(env or {})})
        if wait:
            self.wait_until_ready()

    def wait_until_ready(self) -> None:
        assert self.process.stdout
        assert select.select([self.process.stdout], [], [], PATIENCE_S)[0], self.log()
        assert "ready" in self.process.stdout.readline(), self.log()

    def stop(self) -> Any:
        """Gives its totals, if it printed any."""
        self.process.terminate()
        lines = self.process.communicate(timeout=PATIENCE_S)[0].splitlines()
        return json.loads(lines[-1]) if lines else {}

    def reload(self, text: str) -> str:
        """Gives the event that says what came of it."""
        def outcomes() -> list[str]:
            return re.findall('"(reloaded|reload_refused)"', self.log())

        before = len(outcomes())
        self.ask_to_reload(text)
        return str(eventually(lambda: outcomes()[before:])[0])

    def ask_to_reload(self, text: str) -> None:
        (self.folder / "gateway.toml").write_text(text)
        self.process.send_signal(signal.SIGHUP)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        pause_process(self.process.pid)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def log(self) -> str:
        return self._log.read_text()

    def lost_spans(self) -> list[range]:
        return self.spans("span_may_be_lost")

    def spans(self, event: str) -> list[range]:
        """In nanoseconds."""
        events = [json.loads(line) for line in self.log().splitlines() if f'"{event}"' in line]
        return [range(nanos(each["from"]), nanos(each["to"]) + 1) for each in events]

    def spool_files(self) -> set[Path]:
        return set(self.folder.rglob("*.spool"))


def final_records(cluster: Cluster, *args: object, since: str = "@1") -> list[Any]:
    return rows(cluster, "range", since, "now", *args)


def late_log(cluster: Cluster, *args: object) -> list[Any]:
    return rows(cluster, "late", "--all", *args)
