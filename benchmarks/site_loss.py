#!/usr/bin/python3
"""How steady groups in three sites are, and how long pictures wait when a site is lost.

Site a has a replica of each group, a collector and the gateway that writes, and is lost. Site b has
the other gateway and the reader. Relays add the distance.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))

from harness import eventually  # noqa: E402
from nodes import page, status  # noqa: E402
from site_gateway import Gateway  # noqa: E402
from sites import Sites, far_apart  # noqa: E402
from slow_links import in_background  # noqa: E402
from test_spreading import Machines  # noqa: E402
from usage import digest, digests, now, rows  # noqa: E402

PMUS_PER_DEVICE = 50


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for pair in "ab", "ac", "bc":
        parser.add_argument(pair, type=float, help="the round trip between these sites, in ms")
    parser.add_argument("--groups", type=int, default=3)
    parser.add_argument("--devices", type=int, default=6, help=f"of {PMUS_PER_DEVICE} PMUs each")
    parser.add_argument("--rate", type=int, default=200, help="of each PMU")
    parser.add_argument("--kill", action="store_true", help="kill the site, and do not freeze it")
    return parser.parse_args()


def start_pair(cluster: Machines, sites: Sites, options: argparse.Namespace) -> Gateway:
    """Gives the one that writes."""
    devices = cluster.spawn("simulate", "--c37118", f"{cluster.network}.20", "--devices",
                            options.devices, "--pmus", PMUS_PER_DEVICE, "--rate", options.rate)
    assert devices.stdout
    text = 'slot = "pair"\nstandby = true\n' + "".join(
        itertools.islice(devices.stdout, options.devices + 2))
    writer = Gateway(cluster, text, "writer", env=sites.env("a"))
    eventually(lambda: sum(group["sensors"] for group in status(cluster)["groups"])
               == options.devices * PMUS_PER_DEVICE)
    cluster("rebalance")
    time.sleep(3)
    Gateway(cluster, text, "standby", env=sites.env("b"))
    return writer


def watch(cluster: Machines, sites: Sites) -> list[float]:
    """Gives a list that grows by the time at which each picture comes."""
    reader = cluster.spawn("watch", "--rate", 50, "--channels", "frequency", "--format", "json",
                           env=sites.env("b"), stderr=None)
    arrivals: list[float] = []
    in_background(lambda: arrivals.extend(time.monotonic() for _ in reader.stdout or []))
    eventually(lambda: arrivals)
    return arrivals


def longest_gap_ms(arrivals: list[float], seconds: float) -> float:
    first = len(arrivals) - 1
    time.sleep(seconds)
    times = [*arrivals[first:], time.monotonic()]
    return 1000 * max(later - earlier for earlier, later in itertools.pairwise(times))


def evictions(cluster: Machines) -> int:
    return sum(int(line.split()[-1]) for node in cluster.nodes
               for line in page(cluster, node, "/metrics")[1].splitlines()
               if "evictions_total" in line and not line.startswith("#"))


def measure(cluster: Machines, sites: Sites, options: argparse.Namespace) -> None:
    collectors = [cluster.spawn("collector", "--id", number, env=sites.env(site),
                                stderr=subprocess.DEVNULL) for number, site in enumerate("abc")]
    cluster("dataset", "set", "live", "--lateness", "500ms")
    writer = start_pair(cluster, sites, options)
    arrivals = watch(cluster, sites)
    time.sleep(3)
    began, before = now(), evictions(cluster)
    calm = longest_gap_ms(arrivals, 5)
    evicted = evictions(cluster) - before
    answer = digest(cluster, instant := now())
    pids = [writer.process.pid, collectors[0].pid, *map(cluster.pid, sites.nodes("a"))]
    for pid in pids:
        os.kill(pid, signal.SIGKILL if options.kill else signal.SIGSTOP)
    stall = longest_gap_ms(arrivals, 3)
    gaps = rows(cluster, "gaps", began, now())
    for pid in () if options.kill else pids:
        os.kill(pid, signal.SIGCONT)
    if options.kill:
        sites.start("a")
    eventually(lambda: status(cluster)["survives"] == "site")
    assert digests(cluster, instant) == [answer] * 3
    print(f"in 5 s of calm: {evicted} evictions, longest gap between pictures "
          f"{calm:.0f} ms; after the loss: {stall:.0f} ms, and {len(gaps)} gaps in the records")


def in_a_process(relay: Callable[[], None]) -> None:
    """As threads of one interpreter, the relays could not keep up."""
    multiprocessing.get_context("fork").Process(target=relay, daemon=True).start()


def main() -> None:
    options = parse_options()
    round_trips = {pair: getattr(options, pair) / 1000 for pair in ("ab", "ac", "bc")}
    with (tempfile.TemporaryDirectory() as folder,
          contextlib.closing(Machines(Path(folder) / "cluster")) as cluster):
        places = [(machine, f"{site}/1") for machine, site in enumerate("abc", 1)]
        cluster.add(places * options.groups)
        cluster.lines += ["[collectors]", *(f"{cluster.network}.{machine + 10} {rack}"
                                            for machine, rack in places)]
        cluster.add([])
        with far_apart(cluster, round_trips, in_a_process) as sites:
            measure(cluster, sites, options)


if __name__ == "__main__":
    main()
