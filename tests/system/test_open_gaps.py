"""The gaps of a stable span should never change, but for their count of late records."""

from harness import Cluster
from known_bugs import known_bug
from usage import record, rows, save, verdict


@known_bug("a late record from before a sensor's first adds a gap", fails_at="== before")
def test_a_late_record_adds_no_gap_to_a_stable_span(trio: Cluster) -> None:
    trio("sensors", "pmu", "--add", "v", "--rate", 10)
    span = "@1", save(trio, "pmu")
    before = rows(trio, "gaps", *span)
    verdict(trio, record("pmu", time="2020-01-01T00:00:00Z"), "--wait", "60s")
    assert rows(trio, "gaps", *span) == before
