"""Summaries that outlive their records, on a running cluster and in what it leaves behind."""

import json

from harness import Cluster, eventually
from tiers import Site, await_cut, site
from usage import (EXPIRED, MS, SECOND, digests, nanos, now, place, record, save,
                   sleep_until, verdict)

__all__ = ["site"]


def test_a_summary_outlives_its_records_and_its_cluster(site: Site) -> None:
    store = site.folder()
    cluster = site.cluster(store)
    stamps = [save(cluster, "relay", value) for value in (0.1, 7.5, -3)]
    span = [f"@{(nanos(stamps[0]) // SECOND - 1) * SECOND}",
            f"@{(nanos(stamps[-1]) // SECOND + 1) * SECOND}"]
    read = ("summary", *span, "--points", 100, "--wait", "60s")
    before = cluster(*read).stdout
    assert "7.5" in before
    cluster("dataset", "set", "live", "--rollup", "10ms", "--retention", "1s", "--yes",
            "--tier", store.url, "--local-retention", "0s")
    eventually(lambda: digests(cluster, span[1]) == [EXPIRED] * 3)
    assert "1823-" not in cluster(*read).stderr
    plain = store.url.removeprefix("file://")
    assert f"name it as {store.url}" in cluster("backup", "--list", plain, expect=2).stderr
    for replica in range(3):
        assert cluster(*read, "--replica", replica).stdout == before
    inside = f"@{(nanos(stamps[0]) - 1) | 1}"
    assert "on their grid" in cluster("summary", inside, span[1], expect=4).stderr
    assert cluster(*read, "--with-late").stdout == before

    # A backup must be quicker than the retention.
    cluster("dataset", "set", "live", "--retention", "1h")
    cluster("backup", "--to", site.path / "vault")
    await_cut(cluster, store, now())
    cluster.close()
    heir = site.cluster(store)
    for name, source in ("tiered", store.url), ("copied", site.path / "vault"):
        heir("restore", "--from", source, "--dataset", "live", "--as", name)
        assert heir(*read, "--dataset", name).stdout == before


def test_rollups_are_checked_and_not_deleted_unasked(trio: Cluster) -> None:
    for wrong in ("--rollup", "7s"), ("--rollup", "1us"), ("--rollup-retention", "9d"):
        trio("dataset", "set", "live", *wrong, expect=2)
    trio("dataset", "create", "old", "--archive", "--rollup", "1s", expect=2)
    shown = trio.json("dataset", "set", "live", "--rollup", "1s", "--json")
    assert (shown["rollup"], shown["rollup_retention"]) == ("1s", "forever")
    for less in ("--rollup", "none"), ("--rollup-retention", "9d"):
        assert "--yes" in trio("dataset", "set", "live", *less, expect=None).stderr
    assert not trio.json("dataset", "set", "live", "--rollup", "none", "--yes", "--json")["rollup"]


def test_rollups_answer_for_a_name_that_is_also_a_pattern(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--rollup", "10ms")
    stamp = save(trio, "bay[1]", 1)
    start, end = (nanos(at) // SECOND * SECOND for at in (stamp, save(trio, "bay1", 2)))
    read = "summary", f"@{start}", f"@{end + SECOND}", "--sensors", "bay[1]", "--wait", "60s"
    before = trio(*read).stdout
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, f"@{end + SECOND}") == [EXPIRED] * 3)
    assert trio(*read).stdout == before


def test_a_new_step_applies_from_the_instant_that_is_printed(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--rollup", "50ms", "--retention", "1s", "--yes")
    said = trio("dataset", "set", "live", "--rollup", "1ms").stderr
    start = nanos(said.partition("applies to records after ")[2].partition(". ")[0])
    assert start % (3 * SECOND) == 0  # The old step's leaf.
    eventually(lambda: nanos(now()) > start)
    trio("sensors", "unit", "--add", "a,a.q:uint16")  # So the summary looks for rollups of 0.7.0.
    end = -(-nanos(save(trio, "bay", 7.5)) // MS) * MS
    eventually(lambda: digests(trio, f"@{end}") == [EXPIRED] * 3)
    summary = trio("summary", f"@{end - MS}", f"@{end}")
    assert "7.5" in summary.stdout and "0.7.0" not in summary.stderr


def test_a_refused_rollup_leaves_no_class(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--rollup", "1s")
    before = trio("dataset", "list").stdout
    for step in "none", "7s":
        assert trio("dataset", "set", "live", "--class", "slow", "--lateness", "2s", "--rollup",
                    step, expect=None).returncode != 0
    assert trio("dataset", "list").stdout == before


def test_rollups_keep_late_records_but_not_a_files_rows(cluster: Cluster) -> None:
    def count(sensor: str, *args: object) -> int:
        """Or minus the exit code of its refusal."""
        done = cluster("summary", f"@{start}", f"@{start + SECOND}", "--points", 1, "--json",
                       "--sensors", sensor, "--wait", "60s", *args, expect=None)
        lines = done.stdout.splitlines()
        return -done.returncode or sum(json.loads(each)["count"] for each in lines)

    def write_late(offset_ms: int) -> str:
        """Returns once the record itself has expired. Gives a revision that has it."""
        assert verdict(cluster, record("a", time=f"@{start + offset_ms * MS}")) == "late"
        revision = now(0.2)
        assert count("a", "--with-late") == count("a", "--revision", revision)
        cluster("dataset", "set", "live", "--retention", "1s", "--yes")
        eventually(lambda: digests(cluster, revision) == [EXPIRED] * 3)
        return revision

    cluster("dataset", "set", "live", "--rollup", "10ms")
    place(cluster, "a", 0)
    start = nanos(save(cluster, "a")) // (10 * MS) * 10 * MS - 500 * MS
    save(cluster, "amended")
    sleep_until(f"@{start + SECOND}")
    (rows := cluster.dir / "amended.csv").write_text(f"time,v\n{start + 100 * MS},1\n")
    cluster("import", rows, "--amend", "live")
    first = write_late(200)
    place(cluster, "a", 1)
    write_late(300)  # Its own step was rolled up long before.
    for replica in range(3):
        assert count("a", "--with-late", "--replica", replica) == 3
    assert (count("a"), count("a", "--revision", first)) == (1, 2)
    assert count("amended", "--with-late") == -4
