"""A script whose wall clock is wrong harms neither its own records nor anyone else's."""

import time

import pytest
from clocks import DAY, HOUR, Clock
from harness import Cluster
from usage import (MakeCluster, nanos, now, picture, place, record, records_stored, save, verdict,
                   write)


@pytest.mark.parametrize("groups, ahead_s, runs", [(3, HOUR, 15), (2, DAY, 60)],
                         ids=["an-hour", "a-day"])
def test_no_record_is_saved_ahead_of_the_nodes_clocks(
        make_cluster: MakeCluster, groups: int, ahead_s: int, runs: int) -> None:
    cluster = make_cluster(groups=groups)
    names = [f"relay-{group}" for group in range(groups)]
    for group, name in enumerate(names):
        place(cluster, name, group)
        save(cluster, name, 0)
    wrong = Clock(cluster.dir, ahead_s)

    deadline = time.monotonic() + 40
    for _ in range(runs):  # One group's stream has to be ready before another's.
        for answer in write(cluster, *map(record, names), env=wrong.env):
            assert answer["status"] != "saved" or nanos(answer["stamp"]) <= nanos(now(60))
        if time.monotonic() > deadline:
            break

    for name in names:
        save(cluster, name, 2)
    assert [each["values"]["v"] for each in picture(cluster, now(0.3))] == [2] * groups


def test_runs_with_a_very_old_clock_do_not_share_keys(trio: Cluster) -> None:
    old = Clock(trio.dir, 946_684_800 - int(time.time()))
    verdicts = [verdict(trio, record("breaker", value), env=old.env) for value in (1, 0, 1)]
    assert (verdicts, records_stored(trio)) == (["saved"] * 3, 3)


def test_a_record_from_a_clock_that_was_ahead_shuts_out_no_later_one(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "4s", "--yes")
    [first] = write(trio, record("relay", 0), env=Clock(trio.dir, HOUR).env)
    assert first["status"] == "saved"
    time.sleep(8)
    assert [verdict(trio, record("relay", value)) for value in range(1, 4)] == ["saved"] * 3


@pytest.mark.parametrize("error_s", [-HOUR, HOUR])
def test_no_key_is_made_by_a_wrong_clock(trio: Cluster, error_s: int) -> None:
    """It would count the same nanoseconds as some other run."""
    before = nanos(now())
    [answer] = write(trio, record("relay"), env=Clock(trio.dir, error_s).env)
    seq = int(answer["token"].split("-")[-2], 16)
    assert before - 10**9 < seq < nanos(now(1))
