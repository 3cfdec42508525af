"""A cluster may be read as soon as it is up."""

from typing import Any


def test_stable_waits_for_the_first_seal(make_cluster: Any) -> None:
    for _ in range(6):  # It comes within moments, so one read might miss the time before it.
        cluster = make_cluster(groups=1)
        assert cluster.json("digest", "stable", "--wait", "60s", "--json")["records"] == 0
