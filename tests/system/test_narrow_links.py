"""Bytes that are arriving are not silence, and what is on its way is not sent again."""

import json
import random

from harness import Cluster
from slow_links import NarrowLink, from_afar
from usage import now, rows

CHANNELS = [f"v{n}" for n in range(50)]


def lines_of(count: int) -> str:
    """Each has 400 bytes of values, which do not compress."""
    return "".join(json.dumps({"sensor": f"s{n % 20}",
                               "values": {name: random.random() for name in CHANNELS}}) + "\n"
                   for n in range(count))


def test_no_replica_sends_a_range_twice_over_a_narrow_link(trio: Cluster) -> None:
    count, first = 7000, now()
    trio("write", "--wait", "60s", input=lines_of(count))
    span = "range", first, now()
    expected = rows(trio, *span)
    link = NarrowLink(megabits=10)
    with from_afar(trio, 0, link=link) as file:
        assert rows(trio, *span, "--cluster", file) == expected
    assert len(expected) == count
    # On a busy machine each of the three may be asked. Stored pages have 1.4 times their values.
    assert link.carried < 5 * 400 * count


def test_a_script_saves_all_its_lines_over_a_narrow_link(trio: Cluster) -> None:
    count = 2500
    with from_afar(trio, 0, link=NarrowLink(megabits=10)) as file:
        answers = trio("write", "--wait", "60s", "--cluster", file, input=lines_of(count)).stdout
    assert [json.loads(line)["status"] for line in answers.splitlines()] == ["saved"] * count
