"""A shorter retention asks first, wherever the records lie that it would delete."""

from harness import Cluster
from test_backup_earlier_copies import await_expiry
from usage import nanos, now, rows, save


def test_it_asks_about_a_former_hold_beyond_an_expired_span(trio: Cluster) -> None:
    span = now(), save(trio, "relay")
    trio("hold", "add", *span, "--why", "a fault")
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    await_expiry(trio, now(8))
    trio("dataset", "set", "live", "--retention", "forever")
    trio("hold", "drop", 1)
    trio("dataset", "set", "live", "--retention", "1h")
    just_past_it = (nanos(now()) - nanos(span[1])) // 10**6 - 2000
    trio("dataset", "set", "live", "--retention", f"{just_past_it}ms", expect=8)
    assert len(rows(trio, "range", *span)) == 1
