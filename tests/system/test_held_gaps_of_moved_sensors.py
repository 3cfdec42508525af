"""A held span keeps its gaps, though its sensor has been in several groups."""

from harness import Cluster, eventually
from usage import EXPIRED, Script, digest, now, picture, record, rows, save, write


def test_a_moved_sensor_gains_no_gap_under_a_hold(trio: Cluster) -> None:
    """It has a record past the hold that its killed script had not sealed."""
    trio("dataset", "set", "live", "--class", "former", "--lateness", "2ms")
    write(trio, record("relay"), args=["--class", "former"])
    trio("sensors", "relay", "--move-to-class", "default")
    trio("dataset", "set", "live", "--lateness", "2s")
    script = Script(trio)
    start = script.save("relay", time=now())
    span = start, now()
    script.save("relay", time=now())
    script.process.kill()
    trio("hold", "add", *span, "--why", "a fault")
    picture(trio, now(1))
    save(trio, "relay")
    gaps = rows(trio, "gaps", *span)

    last = now(1)
    trio("dataset", "set", "live", "--retention", "1s", "--lateness", "2ms", "--yes")
    for name in "default", "former":
        eventually(lambda: all(digest(trio, last, "--class", name, "--replica", replica) == EXPIRED
                               for replica in range(3)))
    assert rows(trio, "gaps", *span) == gaps
