"""Reads whose answers are known to be wrong. docs/known-issues.md describes them."""

from harness import Cluster
from known_bugs import known_bug
from usage import (MS, SECOND, Script, import_text, nanos, now, record, records_stored, rows, save,
                   shifted, sleep_until, verdict, write)


@known_bug("a gap goes on past a script's record", "ends ==")
def test_a_record_ends_a_gap_though_the_dead_writer_had_later_ones(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "1m")
    script = Script(trio)
    start = script.save("relay", time=now(0.01))
    sleep_until(start, 0.5)
    script.save("meter", time=now())
    script.process.kill()
    back = save(trio, "relay", time=shifted(start, 100 * MS))
    trio("dataset", "set", "live", "--lateness", "2ms")
    ends = [nanos(gap["to"]) for gap in rows(trio, "gaps", start, shifted(back, 200 * MS),
                                             "--sensors", "relay")]
    assert ends == [nanos(back)]


@known_bug("a class's digest is of its groups, and not of its sensors", "counted ==")
def test_a_classs_digest_counts_what_a_read_of_it_gives(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "100ms")
    save(trio, "meter")
    trio("sensors", "meter", "--move-to-class", "slow")
    end = save(trio, "meter")
    counted = records_stored(trio, end, "--class", "slow")
    assert counted == len(rows(trio, "range", "@1", end, "--class", "slow"))


@known_bug("a feed does not withdraw a file's row that has given way", "fed ==")
def test_a_feed_ends_with_the_late_view(trio: Cluster) -> None:
    def changes(*start: str) -> tuple[list[float], str]:
        lines = rows(trio, "changes", *start, "--to", now(), "--with-late")
        return [each["values"]["v"] for each in lines if "values" in each], lines[-1]["cursor"]

    trio("sensors", "meter", "--add", "v", "--rate", 1)
    missed = nanos(start := save(trio, "other")) - 5 * SECOND
    write(trio, record("meter", 0))
    import_text(trio, "meter.csv", f"time,v\n{missed},1\n", "--amend", "live", "--no-backlog")
    first, cursor = changes("--from", start)
    assert verdict(trio, record("meter", 2, time=f"@{missed}")) == "late"
    fed = sorted(first + changes("--cursor", cursor)[0])
    assert fed == sorted(each["values"]["v"] for each in rows(
        trio, "range", "@1", "now", "--sensors", "meter", "--with-late"))
