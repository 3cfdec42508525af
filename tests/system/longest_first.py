"""Hands the tests to pytest-xdist's workers one at a time, so that no long one starts last."""

from pathlib import Path
from typing import Any

from xdist.scheduler import LoadScheduling

# As `pytest --durations=0 --durations-min=15` prints them. A stale line costs only time.
DURATIONS = Path(__file__).with_name("durations.txt")


def expected_seconds() -> dict[str, float]:
    lines = (line.split(maxsplit=2) for line in DURATIONS.read_text().splitlines())
    return {test: float(seconds.rstrip("s")) for seconds, _, test in lines}


class LongestFirst(LoadScheduling):  # type: ignore[misc]
    collection: list[str] | None

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = tests = next(iter(self.node2collection.values()))
            seconds = expected_seconds()
            self.pending[:] = sorted(range(len(tests)), key=lambda n: -seconds.get(tests[n], 0))
            for node in self.nodes:
                self._send_tests(node, 1)
            # A worker starts a test only once it has its next, which must not be a long one too.
            self.pending.reverse()
            for node in self.nodes:
                self._send_tests(node, 1)
            self.pending.reverse()
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node: Any, duration: float = 0) -> None:
        if node.shutting_down:
            return
        self._send_tests(node, max(0, 2 - len(self.node2pending[node])))
        if not self.pending:
            node.shutdown()
