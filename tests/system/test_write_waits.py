"""`write --wait`, while its input never pauses."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PATIENCE_S, Cluster, eventually
from nodes import paused

LINE = '{"sensor": "a", "values": {"x": 1}}'


def test_write_gives_up_though_lines_keep_coming(cluster: Cluster) -> None:
    script = cluster.spawn("write", "--wait", "3s")
    assert script.stdin and script.stdout and script.stderr
    print(LINE, file=script.stdin, flush=True)
    assert "saved" in script.stdout.readline()
    for node in cluster.nodes:
        cluster.kill(node)
    deadline = time.monotonic() + PATIENCE_S
    with contextlib.suppress(BrokenPipeError):
        while script.poll() is None and time.monotonic() < deadline:
            print(LINE, file=script.stdin, flush=True)
            with contextlib.suppress(subprocess.TimeoutExpired):
                script.wait(0.005)
    assert script.poll() == 5
    assert "Line 2" in script.stderr.read()


def test_timed_lines_are_read_through_an_outage_however_many_wait(trio: Cluster,
                                                                  tmp_path: Path) -> None:
    """A line that is left in the pipe becomes late."""
    count = 200_000
    trio("dataset", "set", "live", "--lateness", "10s")
    with open(tmp_path / "answers", "w") as answers:
        script = trio.spawn("write", "--wait", "120s", stdout=answers)
    lines = script.stdin
    assert lines

    def send(count: int) -> None:
        assert lines
        for _ in range(count):
            lines.write(f'{LINE[:-1]}, "time": "@{time.time_ns()}"}}\n')
        lines.flush()

    send(1)
    eventually((tmp_path / "answers").read_text)
    with ThreadPoolExecutor() as pool, paused(trio):
        pool.submit(send, count).result(PATIENCE_S)
    lines.close()
    assert script.wait() == 0
    assert (tmp_path / "answers").read_text().count('"saved"') == count + 1


def test_lines_of_a_source_that_is_minutes_behind_are_read_too(trio: Cluster) -> None:
    script = trio.spawn("write", "--wait", "120s")
    assert script.stdin and script.stdout
    line = f'{LINE[:-1]}, "time": "@{time.time_ns() - 300 * 10**9}"}}\n'
    print(line, file=script.stdin, flush=True)
    assert script.stdout.readline()
    with ThreadPoolExecutor() as pool, paused(trio):
        try:
            assert pool.submit(script.stdin.write, line * 150_000).result(PATIENCE_S) > 0
        finally:
            script.kill()
