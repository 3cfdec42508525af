"""`write --wait`, while its input never pauses."""

import contextlib
import subprocess
import time

from harness import PATIENCE_S, Cluster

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
