"""A fault that begins at a final record, and shows only because the reset before it is late."""

from harness import Cluster, eventually
from known_bugs import known_bug
from triggering import add, listed
from usage import MS, nanos, record, save, write


@known_bug("a trigger --with-late misses a trip that follows a late reset", fails_at="second in")
def test_a_trip_after_a_late_reset_fires(trio: Cluster) -> None:
    def stamps() -> list[str]:
        return [each["stamp"] for each in listed(trio)["firings"]]

    write(trio, record("a", 0), record("b", 0))
    add(trio, "v > 5", "0s", "0s", "--with-late")
    reset = f"@{nanos(save(trio, 'a', 9)) + MS}"
    trio("at", reset, "--wait", "60s")
    assert write(trio, record("a", 0, time=reset))[0]["status"] == "late"
    second = save(trio, "a", 9)
    later = save(trio, "b", 9)
    eventually(lambda: later in stamps())
    assert second in stamps()
