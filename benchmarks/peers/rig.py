"""What the peer benchmarks share: the load, a sealed sandbox, the pause and the report."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

COPIES = 3
RECORD_BYTES = 38
TICK_NS = 1_000_000  # Every sensor reports once a tick.
TICKS_PER_PICTURE = 10
WARMUP_TICKS = 3_000
PAUSE_SECONDS = 2

# A picture's tick, mapped to the nanoseconds from that tick until one shard had read its share.
Lags = dict[int, int]


@dataclass(frozen=True)
class Load:
    """One run's records and their timing, on the monotonic clock that all processes share."""

    shards: int
    sensors_per_shard: int
    batch_ticks: int
    ticks: int
    start_ns: int

    @staticmethod
    def starting_in(seconds: float, options: argparse.Namespace) -> "Load":
        return Load(
            shards=options.shards,
            sensors_per_shard=options.sensors // options.shards,
            batch_ticks=options.batch_ms,
            ticks=WARMUP_TICKS + options.seconds * 1000,
            start_ns=time.monotonic_ns() + int(seconds * 1e9),
        )

    def instant(self, tick: int) -> int:
        return self.start_ns + tick * TICK_NS

    def sleep_until(self, tick: int) -> None:
        time.sleep(max(0, self.instant(tick) - time.monotonic_ns()) / 1e9)


def common_options(description: str | None, batch_ms: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--sensors", type=int, default=40_000, help="each at 1,000 records/s")
    parser.add_argument("--shards", type=int, required=True, help="each is three processes")
    parser.add_argument("--batch-ms", type=int, default=batch_ms, help="least time per write")
    parser.add_argument("--seconds", type=int, default=10, help="measured, after 3 of warm-up")
    parser.add_argument("--pause", action="store_true", help="stop one follower for 2 s")
    return parser


@contextlib.contextmanager
def sandbox() -> Iterator[Path]:
    """Reruns this program where loopback is the only network, and yields a private tmpfs.

    Derecho listens on every address and has no setting against it. The process namespace also
    ends every server, and so frees the tmpfs, however the run ends.
    """
    if os.getpid() != 1:
        namespaces = ["--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70%", "tmpfs", folder], check=True)
        try:
            yield Path(folder)
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)


def watch(load: Load, paused: "subprocess.Popen[bytes] | None") -> float:
    """Waits out the run, pausing a process if given one. Returns the machine's busy cores."""
    load.sleep_until(WARMUP_TICKS)
    idle_before, began = idle_seconds(), time.monotonic()
    if paused:
        load.sleep_until(WARMUP_TICKS + (load.ticks - WARMUP_TICKS) // 4)
        paused.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        paused.send_signal(signal.SIGCONT)
    load.sleep_until(load.ticks)
    return (os.cpu_count() or 1) - (idle_seconds() - idle_before) / (time.monotonic() - began)


def idle_seconds() -> float:
    return float(Path("/proc/uptime").read_text().split()[1])


def report(load: Load, shards: Sequence[Lags], **more: float) -> None:
    """Prints one line of JSON. A picture is as late as its slowest shard."""
    due = range(WARMUP_TICKS, load.ticks, TICKS_PER_PICTURE)
    whole = [tick for tick in due if all(tick in shard for shard in shards)]
    lags_ms = np.array([max(shard[tick] for shard in shards) for tick in whole]) / 1e6
    figures: dict[str, float] = {"missing": len(due) - len(whole)}
    if len(whole) >= 5:
        fifths = np.array_split(lags_ms, 5)
        figures |= {
            "p50_ms": float(np.percentile(lags_ms, 50)),
            "p99_ms": float(np.percentile(lags_ms, 99)),
            "max_ms": float(lags_ms.max()),
            # A rate is held only if no backlog builds, so this must stay near zero.
            "growth_ms": float(np.median(fifths[-1]) - np.median(fifths[0])),
        }
    print(json.dumps({name: round(value, 1) for name, value in (figures | more).items()}))
