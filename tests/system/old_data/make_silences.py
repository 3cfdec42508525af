#!/usr/bin/python3
"""Writes the clusters of test_lost_silences.py, with release 0.6.0 as $FREEZEFRAME_PROGRAM."""

import contextlib
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, eventually  # noqa: E402
from make import pack  # noqa: E402
from usage import EXPIRED, MS, Script, digests, now, record, rows, save, shifted  # noqa: E402


def let_the_end_of_a_silence_expire(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--lateness", "2s")
    cluster("sensors", "pmu", "--add", "v", "--rate", 10)
    script = Script(cluster)
    for sensor in "pmu", "relay":
        script.save(sensor)
    start = now()
    cluster("at", now(1), "--wait", "60s")
    times = [now(tenths / 10 - 0.8) for tenths in range(8)]
    for each in times:
        script.send(record("relay", time=each))
    assert [script.answer()["status"] for _ in times] == ["saved"] * len(times)
    script.process.kill()
    span = start, shifted(times[3], 50 * MS)
    cluster("hold", "add", *span, "--why", "a fault")
    cluster("at", "now", "--wait", "60s")
    last = save(cluster, "relay")
    cluster("export", *span, "--bundle", cluster.dir / "bundle")
    cluster("dataset", "set", "live", "--retention", "1s", "--lateness", "2ms", "--yes")
    eventually(lambda: digests(cluster, shifted(last, 1000 * MS)) == [EXPIRED] * 3)
    time.sleep(5)


def forget_a_silence(cluster: Cluster) -> None:
    """A group had room for one silence of so many sensors."""
    names = [f"s{n}" for n in range(2500)]
    cluster("dataset", "set", "live", "--retention", "forever")
    cluster("sensors", *names, "--add", "v")
    for run in range(3):
        script = Script(cluster)
        for start in range(0, len(names), 100):
            for name in names[start:start + 100]:
                script.send(record(name, 1))
            stamp = [script.answer() for _ in range(100)][-1]["stamp"]
        script.process.kill()
        eventually(lambda: rows(cluster, "gaps", stamp, "now", "--sensors", names[-1]))
        if run == 0:
            cluster("export", "now-5m", "now", "--sensors", "s0", "--bundle",
                    cluster.dir / "bundle", "--wait", "60s")


if __name__ == "__main__":
    for name, fill in ("expired", let_the_end_of_a_silence_expire), ("forgotten", forget_a_silence):
        with tempfile.TemporaryDirectory() as scratch:
            with contextlib.closing(Cluster(Path(scratch, "old"), groups=1)) as old:
                old.up()
                fill(old)
                old.down()
                pack(old, old.dir, Path(__file__).with_name(f"silence-{name}-0.6.0.tar.xz"))
