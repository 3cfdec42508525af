#!/usr/bin/python3
"""Runs groups at Tidewater's rate with a tier, then replaces a node, then loses every node.

It prints whether uploads keep pace and disks stay level, and how long a cold picture, the
replacement and the restore take. It checks each answer against the one that was first given.
"""

import argparse
import contextlib
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))

from harness import Cluster, eventually  # noqa: E402
from nodes import kill_nodes, status  # noqa: E402
from object_stores import Folder, Minio, Store  # noqa: E402
from tiers import Site, listing, metric  # noqa: E402
from usage import SECOND, digest, loaded, nanos, now, save  # noqa: E402

MB = 1e6


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def watch(cluster: Cluster, store: Store, groups: int, seconds: int) -> dict[str, str]:
    """Gives the digests of some instants, as they were while they were live."""
    digests = {}
    print("  s  MB on a node  MB uploaded a group  age of the last cut")
    for elapsed in range(10, seconds + 1, 10):
        time.sleep(10)
        instant = now()
        digests[instant] = digest(cluster, instant)
        stored, uploaded = (sum(metric(cluster, node, name) for node in range(3 * groups))
                            for name in ("stored_bytes", "tier_uploaded_bytes_total"))
        cut = eventually(lambda: listing(cluster, store))["datasets"][0]["at"]
        print(f"{elapsed:3}  {stored / MB / groups / 3:12.0f}  {uploaded / MB / groups:19.0f}"
              f"  {(time.time_ns() - nanos(cut)) / SECOND:17.1f} s", flush=True)
    return digests


def run(site: Site, store: Store, groups: int, seconds: int) -> None:
    cluster = site.tiered(store, local="5s", groups=groups, spares=1)
    cluster.groups = groups
    cluster("dataset", "set", "live", "--lateness", "500ms")
    loaded(cluster, sensors=400 * groups, rate=1000)
    digests = watch(cluster, store, groups, seconds)
    first = next(iter(digests))
    for kind in "cold", "cached":
        print(f"A picture from the tier, {kind}: {timed(lambda: cluster('at', first)):.3f} s")

    cluster.kill(2)
    began = time.monotonic()
    cluster.spawn("replace", 2)
    eventually(lambda: 3 * groups in status(cluster)["groups"][0]["members"])
    print(f"Three members again after a replacement: {time.monotonic() - began:.1f} s")
    assert {instant: digest(cluster, instant) for instant in digests} == digests

    lost_at = time.time_ns()
    kill_nodes(cluster, *set(cluster.nodes) - {2})
    heir = site.cluster(store, groups=groups)
    began = time.monotonic()
    restored = heir.json("restore", "--from", store.url, "--json")
    save(heir, "relay")
    print(f"Restored {restored['bytes'] / MB:.0f} MB and saved a record: "
          f"{time.monotonic() - began:.1f} s, without the last "
          f"{(lost_at - nanos(restored['at'])) / SECOND:.1f} s")
    for instant, answer in digests.items():
        assert nanos(instant) > nanos(restored["at"]) or digest(heir, instant) == answer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--minio", action="store_true", help="in place of a folder")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        site = Site(Path(folder), stack)
        path = site.path / "store"
        store: Store = site.own(Minio(path)) if options.minio else Folder(path)
        run(site, store, options.groups, options.seconds)
        with contextlib.redirect_stdout(None):  # The nodes' logs.
            stack.close()


if __name__ == "__main__":
    main()
