#!/usr/bin/python3
"""How steady a group in three sites is, and how long pictures wait when a site is cut off.

Usage: site_loss.py AB AC BC, the round trips between sites in ms. Site a has the gateway that
writes, and is cut off. Site b has its standby and the reader.
"""

import contextlib
import itertools
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))

from gateways import assert_all_kept, listing  # noqa: E402
from nodes import paused, status  # noqa: E402
from pmu import Device  # noqa: E402
from site_gateway import Gateway, late_log  # noqa: E402
from sites import far_apart  # noqa: E402
from slow_links import in_background  # noqa: E402
from test_spreading import Machines  # noqa: E402


def measure(cluster: Machines, round_trips: dict[str, float]) -> None:
    cluster.add([(1, "a/1"), (2, "b/1"), (3, "c/1")])
    device = Device(f"{cluster.network}.20", 4712)
    text = f'slot = "pair"\nstandby = true\n{listing(device)}'
    with far_apart(cluster, round_trips) as sites, contextlib.closing(device):
        writer = Gateway(cluster, text, "writer", env=sites.env("a"))
        Gateway(cluster, text, "standby", env=sites.env("b"))
        reader = cluster.spawn("watch", "--rate", 100, "--format", "json", env=sites.env("b"))
        arrivals: list[float] = []

        def read() -> None:
            for _ in reader.stdout or []:
                arrivals.append(time.monotonic())

        in_background(read)
        time.sleep(3)
        before = status(cluster)["groups"][0]
        time.sleep(5)
        after = status(cluster)["groups"][0]
        terms = after["term"] - before["term"]
        views = after["view"] - (0 if terms else before["view"])
        late_before = len(late_log(cluster))
        first = len(arrivals) - 1
        with writer.paused(), paused(cluster, *sites.nodes("a")):
            time.sleep(2)
            times = [*arrivals[first:], time.monotonic()]
            assert_all_kept(cluster, device, len(device.sent))
            late = len(late_log(cluster)) - late_before
        stall = max(later - earlier for earlier, later in itertools.pairwise(times))
        print(f"{terms} terms and then {views} views in 5 s; longest gap between pictures "
              f"{stall * 1000:.0f} ms; {late} frames late")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as folder:
        with contextlib.closing(Machines(Path(folder) / "cluster")) as machines:
            measure(machines, {pair: float(ms) / 1000
                               for pair, ms in zip(("ab", "ac", "bc"), sys.argv[1:])})
