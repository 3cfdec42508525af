"""Amendments from before a restore that lost some instants, or from before a rename."""

from harness import Cluster
from site_gateway import late_log
from tiers import Site, await_cut, site
from usage import SECOND, import_text, nanos, now, rows, save

__all__ = ["site"]


def test_a_span_that_a_restore_lost_stops_no_amendment(site: Site) -> None:
    store = site.folder()
    old = site.tiered(store)
    saved = save(old, "relay", 1)
    await_cut(old, store, saved)
    old.close()
    new = site.cluster(store)
    restored = new.json("restore", "--from", store.url, "--json")["datasets"][0]
    after, through = nanos(restored["at"]), nanos(restored["lost_through"])
    rows(new, "at", f"@{through + SECOND}")
    times = [nanos(saved) - SECOND, (after + through) // 2, through, through + SECOND // 2]
    for some in [*([each] for each in times), [nanos(saved), *times]]:
        table = "time,v\n" + "".join(f"{each + 100 * (len(some) > 1)},1\n" for each in some)
        import_text(new, "relay.csv", table, "--amend", "live")
    assert [nanos(each["time"]) for each in late_log(new)] == times


def test_a_name_that_has_changed_hands_since_is_not_guessed(trio: Cluster) -> None:
    table = f"time,v\n{nanos(save(trio, 'bay', 1))},1\n"
    trio("sensors", "bay", "--rename", "bay-old")
    trio("sensors", "bay", "--add", "v")
    refusal = import_text(trio, "bay.csv", table, "--amend", "live", expect=None)
    assert refusal.returncode != 0 and "renamed to 'bay-old'" in refusal.stderr
    import_text(trio, "bay.csv", table, "--amend", "live", "--sensor", "bay-old")
    assert len(rows(trio, "range", "@1", now(), "--with-late")) == 1


def test_a_prefix_stores_no_row_of_a_renamed_sensor_again(trio: Cluster) -> None:
    stamps = [save(trio, name, 1) for name in ("bay", "other")]
    printed = trio("range", "@1", now(), "--format", "csv", "--wait", "60s").stdout
    plain = f"time,name,v\n{nanos(stamps[0])},bay,1\n"
    trio("sensors", "bay", "--rename", "bay-old")
    for table, flags in (printed, ""), (plain, "--sensor-column name"):
        amend = ["--amend", "live", *flags.split()]
        assert "in the table" in import_text(trio, "a.csv", table, *amend, expect=1).stderr
        for prefix in "bay-old", "copy":
            refusal = import_text(trio, "a.csv", table, *amend, "--sensor", prefix, expect=1)
            assert "is a prefix" in refusal.stderr
        import_text(trio, "a.csv", table.replace("bay,", "bay-old,"), *amend)
    assert [each["stamp"] for each in rows(trio, "range", "@1", now(), "--with-late")] == stamps


def test_a_prefix_does_not_settle_a_name_that_was_given_up(trio: Cluster) -> None:
    table = f"time,name,v\n{nanos(save(trio, 'site/bay', 1))},bay,1\n"
    amend = "--amend", "live", "--sensor-column", "name", "--sensor", "site"
    import_text(trio, "a.csv", table, *amend)
    trio("sensors", "site/bay", "--rename", "site/old")
    assert "renamed to 'site/old'" in import_text(trio, "a.csv", table, *amend, expect=1).stderr
