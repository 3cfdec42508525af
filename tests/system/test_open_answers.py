"""Answers and commands that are still wrong. Each test asserts what would be right."""

import json

from harness import Cluster
from known_bugs import known_bug
from usage import import_text


@known_bug("of() is NaN between sensors that round their times differently", fails_at="[0] * 60")
def test_of_pairs_reports_that_are_a_microsecond_apart(trio: Cluster) -> None:
    for name, half in ("cut", 0), ("rounded", 30):
        text = "".join(f"{1700 * 10**12 + (n * 10**6 + half) // 60},{n}\n" for n in range(60))
        import_text(trio, f"{name}.csv", "time,v\n" + text, "--dataset", "event", "--rate", 60,
                    *([] if half else ["--keep-open"]))
    rows = trio("range", "@1", "now", "--dataset", "event", "--sensors", "cut", "--json",
                "--derive", 'd = v - of("rounded", v)').stdout.splitlines()
    assert [json.loads(row)["values"]["d"] for row in rows] == [0] * 60
