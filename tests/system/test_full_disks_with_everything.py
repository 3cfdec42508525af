"""Getting out of full disks never needs the room that has run out."""

import contextlib
import time
from pathlib import Path

import pytest
import triggering
from disks import MB, fill
from harness import Cluster, eventually
from nodes import page, settle
from tiers import Site, await_cut
from usage import SECOND, digest, digests, load, nanos, now, save


def full_nodes(cluster: Cluster) -> int:
    pages = [page(cluster, node, "/healthz")[1] for node in cluster.nodes]
    return sum("is full" in each for each in pages)


@pytest.mark.parametrize("left, tier_is_down", [(0, False), (12 * MB, True)])
def test_a_retention_frees_them_beside_holds_rollups_triggers_and_a_tier(
        tmp_path: Path, left: int, tier_is_down: bool) -> None:
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack)
        cluster = site.cluster(store := site.folder(), disk_megabytes=400)
        # With so short a retention, all the history is still log when the disks fill.
        cluster("dataset", "set", "live", "--tier", store.url, "--local-retention", "1h",
                "--retention", "60s", "--rollup", "1s", "--yes")
        save(cluster, "a", 0)
        triggering.add(cluster, "v > 5", "1s", "1s", "--sensors", "a")
        writing = load(cluster, sensors=400, rate=1000)
        time.sleep(3)
        triggering.await_firings(cluster, [fault := triggering.pulse(cluster)])
        cluster("hold", "add", now(-1), held := now(), "--why", "a storm")
        before = [digest(cluster, instant) for instant in (fault, held)]
        start = (nanos(held) // SECOND + 2) * SECOND
        summary = "summary", f"@{start}", f"@{start + 3 * SECOND}", "--points", 3, "--wait", "60s"
        totals = cluster(*summary).stdout
        eventually(lambda: len(list(cluster.data_dir(0).glob("group-0/log-*"))) > 30)

        with store.down() if tier_is_down else contextlib.nullcontext():
            writing.kill()
            for node in cluster.nodes:
                fill(cluster.data_dir(node), left)
                time.sleep(1.5)
            eventually(lambda: full_nodes(cluster) == 3)
            eventually(lambda: cluster("dataset", "set", "live", "--retention", "2s", "--yes"))
            eventually(lambda: not full_nodes(cluster), 180)
            save(cluster, "a", 0)
        settle(cluster)
        for instant, answer in zip((fault, held), before):
            assert digests(cluster, instant) == [answer] * 3
        for replica in range(3):
            assert cluster(*summary, "--replica", replica).stdout == totals
        await_cut(cluster, store, now())
