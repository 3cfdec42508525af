"""The late log takes records of any allowed size."""

import time

from harness import Cluster, eventually
from usage import EXPIRED, MS, Record, digest, now, record, shifted, verdict, write

SIZE, COUNT = 70_000, 1800


def test_large_late_records_can_be_read_retried_and_expired(trio: Cluster) -> None:
    first = now(-3600)

    def wave(number: int) -> Record:
        return record("recorder", f"0x{number:08x}" + "00" * (SIZE - 4), seq=number + 1,
                      time=shifted(first, number * MS), types={"v": "blob"})

    for part in range(0, COUNT, 100):
        answers = write(trio, *map(wave, range(part, part + 100)))
        assert {each["status"] for each in answers} == {"late"}
    time.sleep(3)  # They are merged.

    for replica in range(3):
        span = shifted(first, -1), shifted(first, 9 * MS)
        assert trio("late", *span, "--replica", replica, "--json").stdout.count("\n") == 10
    assert verdict(trio, wave(0)) == "late"

    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    old = now()
    eventually(lambda: digest(trio, old) == EXPIRED)
