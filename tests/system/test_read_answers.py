"""Reads give what was stored, and go on doing so as names, sensors and the horizon change."""

import json
import time
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import Site
from usage import (MS, SECOND, Script, group_of, import_text, nanos, now, picture, record, rows,
                   save, shifted, sleep_until, verdict)


def values(records: list[Any]) -> list[Any]:
    return [each["values"]["v"] for each in records]


def test_events_do_not_change_as_older_history_expires(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "36s", "--yes")
    trio("sensors", "pmu", "--add", "open:bool,hz", "--rate", 1)
    script = Script(trio)
    good = script.save("pmu", values={"open": False, "hz": 59.0})
    time.sleep(1)
    script.save("pmu", values={"open": False, "hz": 0}, flags=["bad_data"])
    time.sleep(1.5)
    start = now()
    end = script.save("pmu", values={"open": True, "hz": 59.0})  # The frequency was low already.
    script.close()

    def events(*where: str) -> list[tuple[str, bool]]:
        found = rows(trio, "events", start, end, *where)
        return [(each["channel"], each["begins"]) for each in found]

    for age_s in 0, 23:
        sleep_until(good, age_s)
        assert (events(), events("--where", "hz < 59.5")) == ([("open", True)], []), age_s


@pytest.mark.parametrize("read", ["bundle", "pattern"])
def test_a_later_sensor_changes_no_past_read(trio: Cluster, tmp_path: Path, read: str) -> None:
    start, end = save(trio, "bay1"), save(trio, "bay2")

    def answer(folder: str) -> Any:
        if read == "pattern":
            return picture(trio, end, "--sensors", "bay[12]")
        span = shifted(start, -1), end
        return rows(trio, "export", *span, "--bundle", tmp_path / folder)[0]["manifest_sha256"]

    before = answer("before")
    time.sleep(1)
    trio("sensors", "bay[12]", "--add", "v")
    assert answer("after") == before


def test_late_records_are_found_by_the_name_of_their_time(cluster: Cluster) -> None:
    start = save(cluster, "pmu", 60)
    end = shifted(start, 500 * MS)
    sleep_until(end, 0.5)
    assert verdict(cluster, record("pmu", 58, time=shifted(start, 100 * MS))) == "late"

    cluster("sensors", "pmu", "--rename", "pmu-old")  # As for a device whose channels changed.
    cluster("sensors", "pmu", "--add", "v,rocof")
    assert group_of(cluster, "pmu") != group_of(cluster, "pmu-old")
    time.sleep(1)

    for name in "pm?", "pmu":
        chosen = "--with-late", "--sensors", name
        assert values(rows(cluster, "range", shifted(start, -1), end, *chosen)) == [60, 58]
        assert values(picture(cluster, end, *chosen)) == [58]


def test_the_late_log_is_listed_by_the_names_of_its_span(trio: Cluster) -> None:
    first, second = save(trio, "pmu", 1), save(trio, "pmu", 2)
    time.sleep(1)
    assert verdict(trio, record("pmu", 9, time=shifted(first, 1))) == "late"
    trio("sensors", "pmu", "--rename", "pmu-old")
    assert values(rows(trio, "late", first, second, "--sensors", "pmu")) == [9]


@pytest.mark.parametrize("page, options", [("late", {}), ("range", {"with_late": "true"})],
                         ids=["late", "with-late"])
def test_a_read_after_a_late_verdict_has_the_record(
        trio: Cluster, page: str, options: dict[str, Any]) -> None:
    script = Script(trio)
    first, site = script.save("relay", 0), Site(trio)

    def shows(number: int, instant: str) -> bool:
        body = site.get(page, t0=shifted(instant, -1), t1=instant, wait="60s", **options)
        return number in values(list(map(json.loads, body.splitlines())))

    lacking = []
    for number in range(1, 201):
        instant = shifted(first, number - 5 * SECOND)
        assert script.write(record("relay", number, time=instant))["status"] == "late"
        if not shows(number, instant):
            lacking.append(number)
            eventually(lambda: shows(number, instant))
    assert lacking == []


def test_the_extent_has_a_retired_sensors_held_records(cluster: Cluster) -> None:
    held = save(cluster, "old")
    span = shifted(held, -SECOND), shifted(held, SECOND)
    cluster("hold", "add", *span, "--why", "a fault")
    cluster("dataset", "set", "live", "--retention", "3s", "--yes")
    cluster("sensors", "old", "--retire")
    time.sleep(5)
    assert len(rows(cluster, "range", *span)) == 1
    assert rows(cluster, "extent")[0]["first"] == held


def test_large_integers_are_not_rounded(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v:int64")
    counts = [2**53, 2**53 + 1, 2**63 - 1]
    first, _, last = (save(trio, "meter", count) for count in counts)

    [summary] = rows(trio, "summary", first, last)
    assert [summary["min"], summary["max"]] == counts[1:]
    events = rows(trio, "events", shifted(first, -1), last, "--where", f"v > {2**53}")
    assert [each["value"] for each in events] == [counts[1]]


def test_python_tells_of_a_new_sensors_late_records(trio: Cluster) -> None:
    start = nanos(save(trio, "north/pmu"))
    end, store = time.time_ns(), ff.connect(trio.file)
    store.at(end, wait="60s")
    import_text(trio, "recorder.csv", f"time,amps\n{start},2140\n", "--amend", "live",
                "--sensor", "north/recorder")
    time.sleep(2)
    assert store.at(end, sensors="north/*").sensors_with_late_records == ["north/recorder"]


def test_python_reads_a_range_with_a_channel_that_has_no_record(trio: Cluster) -> None:
    trio("sensors", "relay", "--add", "tripped:bool")
    stamp = nanos(save(trio, "pmu"))
    found = ff.connect(trio.file).range(stamp - 1, stamp, channels=["v", "tripped"], wait="60s")
    assert len(found.load()) == 1


def test_python_gives_large_integers_unrounded(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v:int64,hz")
    large = [2**53, 2**53 + 1, 2**63 - 2, 2**63 - 1]
    stamps = [save(trio, "meter", values={"v": value, "hz": 60}) for value in large]
    store = ff.connect(trio.file)
    summary = store.summary(stamps[0], stamps[3], wait="60s")
    assert (summary["min:int64"].tolist(), summary["max:int64"].tolist()) == (
        [large[1], None], [large[3], None])
    assert "min:int64" not in store.summary(stamps[0], stamps[3], channels="hz").columns
    for where, value in (f"v >= {large[1]}", large[1]), (f"v > {large[2]}", large[3]):
        assert store.events(stamps[0], stamps[3], where=where)["value:int64"].tolist() == [value]


def test_a_name_that_is_a_pattern_means_its_sensor_from_its_first_record(trio: Cluster) -> None:
    before = save(trio, "bay1")
    after = save(trio, "bay[12]")
    assert [[each["sensor"] for each in picture(trio, instant, "--sensors", "bay[12]")]
            for instant in (before, after)] == [["bay1"], ["bay[12]"]]


def test_a_dataset_that_is_made_again_has_its_new_sensors_everywhere(trio: Cluster) -> None:
    def make(sensor: str) -> None:
        import_text(trio, f"{sensor}.csv", "time,v\n2020-01-01T00:00:00Z,1\n", "--dataset", "event")

    make("old")
    store, site = ff.connect(trio.file), Site(trio)
    for before, name, page in ("old", "new", "late"), ("new", "newer", "sensors"):
        assert list(store.sensors(dataset="event")) == [before]
        site.get(page, dataset="event", sensors=before)
        trio("dataset", "drop", "event", "--yes")
        make(name)
        assert list(store.sensors(dataset="event")) == [name]
        answer = site.get(page, dataset="event", sensors=name)
        assert page == "late" or name.encode() in answer


def test_an_open_archive_lists_a_record_as_soon_as_it_is_rejected(trio: Cluster) -> None:
    trio("dataset", "create", "past", "--archive")
    foreign = Script(trio).write(record("relay", time=now(-60)))["token"]
    script, site = Script(trio, "--dataset", "past"), Site(trio)
    for number in range(1, 51):
        answer = script.write(record("relay", number, time=f"@{number}", causes=[foreign]))
        assert answer["status"] == "cause_rejected"
        assert len(site.get("late", dataset="past", all="true").splitlines()) == number
