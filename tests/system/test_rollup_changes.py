"""Every record gets its rollup, and the same one on each replica, whenever the settings change."""

import time

import pytest
from harness import Cluster, eventually
from nodes import settle, start_nodes
from usage import EXPIRED, SECOND, digest, digests, nanos, save


def seconds_around(stamp: str) -> tuple[str, str]:
    second = nanos(stamp) // SECOND
    return f"@{(second - 1) * SECOND}", f"@{(second + 1) * SECOND}"


def summary(cluster: Cluster, span: tuple[str, str], *more: object) -> str:
    return str(cluster("summary", *span, "--points", 200, "--wait", "60s", *more).stdout)


def configure(cluster: Cluster, *options: str) -> None:
    cluster("dataset", "set", "live", *options, "--yes")


def test_rollups_that_are_turned_on_again_cover_all_that_is_left(trio: Cluster) -> None:
    configure(trio, "--rollup", "500ms")
    eventually(lambda: 1 < time.time() % 30 < 20)  # Rollups are made sixty steps at a time.
    first = save(trio, "relay")
    eventually(lambda: time.time() % 30 > 27)
    span = seconds_around(save(trio, "relay", 7.5))
    before = summary(trio, span)
    configure(trio, "--retention", "12s")
    eventually(lambda: digests(trio, first) == [EXPIRED] * 3)

    configure(trio, "--rollup", "none", "--retention", "1h")
    if EXPIRED in digests(trio, span[0]):
        pytest.skip("a slow machine has let the second record expire too")
    time.sleep(2)
    configure(trio, "--rollup", "10ms", "--retention", "1s")
    eventually(lambda: digests(trio, span[1]) == [EXPIRED] * 3)
    assert summary(trio, span) == before


def test_held_records_get_rollups_before_they_go(trio: Cluster) -> None:
    span = seconds_around(save(trio, "relay", 7.5))
    before = summary(trio, span)
    trio("hold", "add", *span, "--why", "a fault")
    configure(trio, "--retention", "1s")
    eventually(lambda: digests(trio, f"@{nanos(span[1]) + SECOND}") == [EXPIRED] * 3)

    configure(trio, "--rollup", "10ms")
    trio("hold", "drop", 1)
    eventually(lambda: digests(trio, span[1]) == [EXPIRED] * 3)
    assert summary(trio, span) == before


def test_a_replica_that_was_away_uses_the_step_that_its_peers_did(trio: Cluster) -> None:
    configure(trio, "--rollup", "10ms")
    span = seconds_around(save(trio, "relay", 7.5))
    before = summary(trio, span, "--replica", 0)
    trio.kill(0)
    configure(trio, "--retention", "1s")
    eventually(lambda: digest(trio, span[1]) == EXPIRED)

    configure(trio, "--rollup", "100ms")
    start_nodes(trio, 0)
    settle(trio)
    eventually(lambda: digests(trio, span[1]) == [EXPIRED] * 3)
    assert summary(trio, span, "--replica", 0) == before
