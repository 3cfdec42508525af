#!/usr/bin/python3
"""Usage: neighbours.py PROGRAM [scans] [events] [scripts] [write] [backup] [archives]
                            [analysts] [laggards]

The lag of live pictures beside a careless neighbour, on two groups at Tidewater's load for each.
Everything shares the cores that this script may use, so choose them with `taskset`.
Each neighbour comes three times, in turn with quiet spells.
"""

import contextlib
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PERIOD_S = 0.005
SPELL_S = 8
ROUNDS = 3


class Site:
    def __init__(self, program: str, folder: Path, stack: contextlib.ExitStack) -> None:
        self.program, self.folder, self.stack = program, folder, stack
        os.environ["FREEZEFRAME_CLUSTER"] = str(folder / "cluster.toml")
        self.run("local", "up", "--dir", folder, "--host", f"127.{random.randint(2, 254)}.0.1")
        stack.callback(self.run, "local", "down", "--dir", folder)
        self.run("dataset", "set", "live", "--retention", "40s")
        self.arrivals: list[float] = []

    def run(self, *args: object) -> str:
        return subprocess.run([self.program, *map(str, args)], check=True, text=True,
                              capture_output=True).stdout

    @contextlib.contextmanager
    def running(self, *args: object, **options: Any) -> Iterator[Any]:
        options.setdefault("stdout", subprocess.DEVNULL)
        with subprocess.Popen([self.program, *map(str, args)], stderr=subprocess.DEVNULL,
                              **options) as process:
            try:
                yield process
            finally:
                process.kill()

    def start_load(self) -> None:
        scenario = self.folder / "load.toml"
        scenario.write_text('readers = []\n[cluster]\ngroups = 2\ngateways = 1\n'
                            '[[sensors]]\nname = "pmu"\ncount = 800\nrate = 1000.0\n')
        self.stack.enter_context(self.running("simulate", scenario, "--seconds", 3600))
        time.sleep(3)
        every = f"{PERIOD_S * 1000:.0f}ms"
        watch = self.stack.enter_context(
            self.running("watch", "--every", every, "--format", "raw", stdout=subprocess.PIPE))
        threading.Thread(target=self._take_pictures, args=[watch.stdout], daemon=True).start()
        time.sleep(SPELL_S)

    def _take_pictures(self, pipe: Any) -> None:
        with contextlib.suppress(PermissionError):  # Or this thread's own waits would count as lag.
            os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))
        with contextlib.suppress(ValueError):
            while len(head := pipe.read(8)) == 8:
                pipe.read(struct.unpack("<Q", head)[0])
                self.arrivals.append(time.time())

    @contextlib.contextmanager
    def measuring(self, label: str) -> Iterator[None]:
        pids = [node["pid"] for node in json.loads(self.run("status", "--json"))["nodes"]]

        def cpu_s() -> float:
            stats = (Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split() for pid in pids)
            return sum(int(each[11]) + int(each[12]) for each in stats) / os.sysconf("SC_CLK_TCK")

        began, cpu_before = time.time(), cpu_s()
        yield
        ended, cpu = time.time(), cpu_s() - cpu_before
        time.sleep(1)
        # The instants are multiples of the period, and the quickest picture takes less than one.
        slips = [arrival - n * PERIOD_S for n, arrival in enumerate(self.arrivals)]
        first = min(slips) // PERIOD_S * PERIOD_S
        span = range(int((began - first) / PERIOD_S), int((ended - first) / PERIOD_S))
        if span.stop > len(slips):
            sys.exit(f"{label}: pictures fell over a second behind")
        lags = sorted((slips[n] - first) * 1000 for n in span)
        print(f"{label}: p50 {lags[len(lags) // 2]:.1f}, p99 {lags[len(lags) * 99 // 100]:.1f}, "
              f"worst {lags[-1]:.1f} ms; nodes {cpu / (ended - began):.2f} cores; "
              f"{ended - began:.1f} s", flush=True)


def scans(site: Site) -> None:
    with site.measuring("16 scans"), contextlib.ExitStack() as stack:
        for _ in range(16):
            stack.enter_context(site.running("range", "now-18s", "now", "--format", "raw"))
        time.sleep(SPELL_S)


def analysts(site: Site) -> None:
    end = time.time_ns() - 10**9

    def pull(began: float) -> float:
        with site.running("range", f"@{end - 10**9}", f"@{end}", "--format", "raw") as process:
            os.setpriority(os.PRIO_PROCESS, process.pid, 19)  # Each would have a machine.
            assert process.wait() == 0
        return time.time() - began

    alone = pull(time.time())
    with site.measuring("200 analysts"), ThreadPoolExecutor(200) as pool:
        took = sorted(pool.map(pull, [time.time()] * 200))
    print(f"  alone {alone:.2f} s; first {took[0]:.2f}, median {took[100]:.2f}, "
          f"last {took[-1]:.2f} s")


def laggards(site: Site) -> None:
    with contextlib.ExitStack() as stack:
        watchers = [stack.enter_context(site.running("watch", "--every", "1ms", "--format", "raw",
                                                     stdout=subprocess.PIPE)) for _ in range(16)]
        with site.measuring("16 watchers that cannot keep up"):
            for _ in range(10 * SPELL_S):
                for watcher in watchers:
                    watcher.stdout.read(1 << 18)
                time.sleep(0.1)


def events(site: Site) -> None:
    with site.measuring("a loop of events"):
        reads, until = 0, time.time() + SPELL_S
        while time.time() < until:
            site.run("events", "now-15s", "now", "--where", "va < 6000")
            reads += 1
    print(f"  {reads} reads")


def scripts(site: Site) -> None:
    with contextlib.ExitStack() as stack:
        writers = [stack.enter_context(site.running("write", stdin=subprocess.PIPE, bufsize=0))
                   for _ in range(100)]

        def write_twice_a_second(seconds: int) -> None:
            for turn in range(2 * seconds * len(writers)):
                number = turn % len(writers)
                writers[number].stdin.write(b'{"sensor":"script-%d","values":{"v":1}}\n' % number)
                time.sleep(0.5 / len(writers))

        write_twice_a_second(3)
        with site.measuring("100 scripts"):
            write_twice_a_second(SPELL_S)
        for writer in writers:
            writer.stdin.close()
        assert all(writer.wait() == 0 for writer in writers)


def write(site: Site) -> None:
    lines = site.folder / "lines.json"
    lines.write_text("".join(f'{{"sensor":"bulk-{n % 10}","values":{{"v":{n}}}}}\n'
                             for n in range(2_000_000)))
    with site.measuring("one large write"), open(lines) as source:
        with site.running("write", stdin=source) as writer:
            assert writer.wait() == 0


def archives(site: Site) -> None:
    file = site.folder / "event.csv"
    file.write_text("time,v\n2020-01-01T00:00:00Z,1\n2020-01-01T00:00:01Z,2\n")
    for number in range(1000):
        site.run("import", file, "--dataset", f"event-{number}")
    time.sleep(3)
    for _ in range(ROUNDS):
        with site.measuring("1,000 archives"):
            time.sleep(SPELL_S)


def backup(site: Site) -> None:
    for label in ("a first backup", "a second"):
        with site.measuring(label):
            print(site.run("backup", "--to", site.folder / "backup"), end="")
    shutil.rmtree(site.folder / "backup")


def main() -> None:
    neighbours = {each.__name__: each for each in
                  (scans, events, scripts, write, backup, analysts, laggards)}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, contextlib.ExitStack() as stack:
        site = Site(sys.argv[1], Path(folder), stack)
        site.start_load()
        for _ in range(ROUNDS):
            with site.measuring("quiet"):
                time.sleep(SPELL_S)
            for name in sys.argv[2:]:
                if name != "archives":
                    neighbours[name](site)
        if "archives" in sys.argv[2:]:  # Last, since they stay.
            archives(site)


if __name__ == "__main__":
    main()
