"""A held span is never `expired`, though some replica may have deleted it before it was held."""

import time

import pytest
from harness import Cluster, eventually
from nodes import paused, settle
from usage import EXPIRED, agreed_digests, digest, digests, save


@pytest.mark.parametrize("away", [False, True], ids=["the third answers", "the third is away"])
def test_a_span_that_only_two_replicas_have_is_held(trio: Cluster, away: bool) -> None:
    stamp = save(trio, "relay")
    [answer, *_] = agreed_digests(trio, stamp)
    for node in 0, 1:  # A replica does not count the time for which it is away.
        with trio.paused(node):
            time.sleep(8)
        eventually(lambda: digest(trio, "now", "--replica", node)[:4] != "exit")
    trio("dataset", "set", "live", "--retention", "16s", "--yes")
    eventually(lambda: digest(trio, stamp, "--replica", 2) == EXPIRED)
    trio("dataset", "set", "live", "--retention", "1h")
    if digests(trio, stamp)[:2] != [answer] * 2:
        pytest.skip("a slow machine has let it expire on the others too")

    if away:
        trio.pause(2)
    trio("hold", "add", stamp, stamp, "--why", "a fault")
    with paused(trio, 0, 1):
        trio.resume(2)
        time.sleep(1)
        assert digest(trio, stamp, wait="1s") != EXPIRED
    assert digest(trio, stamp, "--replica", 2, wait="60s") == answer
    settle(trio)
