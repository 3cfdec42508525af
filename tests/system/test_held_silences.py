"""The gaps of a span stay the same, whatever follows it or expires around it."""

from pathlib import Path

import pytest
from harness import Cluster, eventually
from tiers import fill, local_blocks
from usage import (EXPIRED, MS, MakeCluster, Script, digests, nanos, now, place, record, rows,
                   save, shifted)


@pytest.mark.parametrize("returns", [False, True], ids=["still silent", "back again"])
def test_a_held_span_keeps_its_gaps(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path, returns: bool) -> None:
    """`relay` has records past the hold that its killed script had not sealed. `door` has none."""
    trio("dataset", "set", "live", "--lateness", "2s")
    script = Script(trio)
    for sensor in "door", "relay":
        script.save(sensor)
    start = now()
    trio("at", start, "--wait", "60s")
    times = [now(tenths / 10 - 0.8) for tenths in range(8)]
    for each in times:
        script.send(record("door" if each == times[0] else "relay", time=each))
    assert [script.answer()["status"] for _ in times] == ["saved"] * len(times)
    script.process.kill()
    span = start, shifted(times[3], 50 * MS)
    trio("hold", "add", *span, "--why", "a fault")
    trio("at", "now", "--wait", "60s")
    if returns:
        for sensor in "door", "relay":
            save(trio, sensor)
    gaps = rows(trio, "gaps", *span)
    assert [gap["sensor"] for gap in gaps] == ["door"]
    trio("export", *span, "--bundle", bundle := tmp_path / "bundle")

    last = now()
    trio("dataset", "set", "live", "--retention", "1s", "--lateness", "2ms", "--yes")
    eventually(lambda: digests(trio, last) == [EXPIRED] * 3)
    trio("backup", "--to", tmp_path / "vault")
    restored = make_cluster(groups=1)
    report = restored.json("restore", "--from", tmp_path / "vault", "--json")
    assert len(report["datasets"][0]["holds"]) == 1
    for cluster in trio, restored:
        assert rows(cluster, "gaps", *span) == gaps
        assert cluster.json("verify", "--bundle", bundle, "--cluster", cluster.file,
                            "--json")["store_checked"]


def test_a_gap_outlasts_later_outages(trio: Cluster, make_cluster: MakeCluster) -> None:
    names = [f"s{n}" for n in range(2500)]
    trio("sensors", *names, "--add", "v")

    def gaps(*span: str, cluster: Cluster = trio) -> str:
        return str(cluster("gaps", *span, "--sensors", names[-1], "--json", "--wait", "60s").stdout)

    def write_and_die() -> str:
        script = Script(trio)
        for start in range(0, len(names), 100):
            for name in names[start:start + 100]:
                script.send(record(name, 1))
            stamp = str([script.answer() for _ in range(100)][-1]["stamp"])
        script.process.kill()
        eventually(lambda: gaps(stamp, "now"))
        return stamp

    span = write_and_die(), now()
    first = gaps(*span)
    write_and_die()
    write_and_die()
    assert gaps(*span) == first
    trio("backup", "--to", vault := trio.dir / "vault")
    restored = make_cluster(groups=1)
    restored("restore", "--from", vault)
    assert gaps(*span, cluster=restored) == first


def test_a_retired_sensor_keeps_the_gaps_before_its_last_record(trio: Cluster) -> None:
    def gaps() -> list[str]:
        return [gap["from"] for gap in rows(trio, "gaps", "@1", "now")]

    for count in 1, 2:
        (script := Script(trio)).save("relay")
        script.process.kill()
        eventually(lambda: len(gaps()) == count)
    both = gaps()
    trio("sensors", "relay", "--retire")
    assert gaps() == both[:1]


def test_a_retirement_is_no_gap_in_any_span(trio: Cluster) -> None:
    def gaps_at(instant: str, end: str) -> int:
        return sum(nanos(gap["from"]) < nanos(instant) <= nanos(gap["to"])
                   for gap in rows(trio, "gaps", "@1", end))

    def stable_soon() -> str:
        return str(trio.json("at", now(0.5), "--wait", "60s", "--json")["at"])

    trio("sensors", "pmu", "--add", "v", "--rate", 1000)
    save(trio, "pmu")
    trio("sensors", "pmu", "--retire")
    retired = eventually(lambda: gaps_at(at := stable_soon(), at) == 0 and at)
    trio("sensors", "pmu", "--restore")
    restored = eventually(lambda: gaps_at(at := stable_soon(), at) == 1 and at)
    end = save(trio, "pmu")
    assert (gaps_at(retired, end), gaps_at(restored, end)) == (0, 1)


def test_a_retired_relay_gains_no_gap_from_the_records_after_its_return(trio: Cluster) -> None:
    def leave_silent() -> bool:
        (script := Script(trio)).save("relay")
        script.process.kill()
        return bool(rows(trio, "gaps", now(0.5), now(0.6)))

    eventually(leave_silent)
    start = now()
    trio("sensors", "relay", "--retire")

    def ends_retired() -> str:
        end = now(0.1)
        return "" if rows(trio, "gaps", start, end, "--sensors", "relay") else end

    end = eventually(ends_retired)
    trio("sensors", "relay", "--restore")
    for _ in range(2):
        save(trio, "relay")
    fill(trio)
    eventually(lambda: all(local_blocks(trio, node) for node in range(3)))
    assert not rows(trio, "gaps", start, end, "--sensors", "relay")


def test_a_sensor_with_no_record_keeps_its_gap_in_the_class_that_it_later_leaves(
        trio: Cluster) -> None:
    def listed(end: str, *classes: str) -> list[list[str]]:
        return [[gap["sensor"]
                 for gap in rows(trio, "gaps", start, end, "--with-late", "--class", each)]
                for each in classes]

    trio("dataset", "set", "live", "--class", "slow", "--lateness", "500ms")
    trio("sensors", "pmu", "--add", "v", "--rate", 10)
    start, missed, end = now(), now(0.2), now(0.4)
    trio("at", end, "--wait", "60s")
    assert Script(trio).write(record("pmu", time=missed))["status"] == "late"
    eventually(lambda: listed(end, "default", "slow") == [["pmu"], []])
    trio("sensors", "pmu", "--move-to-class", "slow")
    assert listed(end, "default", "slow") == [["pmu"], []]
    assert listed(now(1), "default") == [[]]


def test_a_held_gap_stays_though_its_sensor_moves(cluster: Cluster) -> None:
    place(cluster, "relay", 0)
    start = (script := Script(cluster)).save("relay")
    script.process.kill()
    eventually(lambda: rows(cluster, "gaps", start, "now"))
    cluster("hold", "add", *(span := (start, now())), "--why", "a fault")
    cluster("at", now(1), "--wait", "60s")
    cluster("sensors", "relay", "--move-to", 1)
    last = save(cluster, "relay")
    gaps = rows(cluster, "gaps", *span)
    cluster("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(cluster, shifted(last, 100 * MS)) == [EXPIRED] * 3)
    assert rows(cluster, "gaps", *span) == gaps
