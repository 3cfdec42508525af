"""A file's row gives way to its sensor's own record, whichever groups the two are logged in."""

import time
from typing import Any

import pytest
from harness import Cluster, eventually
from usage import (EXPIRED, MS, SECOND, digests, group_of, import_text, now, picture, place, record,
                   rows, save, write)

STEP = 20 * MS
ROW, OWN = 1, 2  # The values of the file, and of the backlog.


def a_gap(cluster: Cluster, reports: int, step: int = STEP) -> list[int]:
    """The times of the reports that "relay" has missed."""
    place(cluster, "relay", 0)
    save(cluster, "relay", 0)
    first = time.time_ns() // MS * MS + STEP
    times = [first + n * step for n in range(reports)]
    picture(cluster, f"@{times[-1] + SECOND // 2}")
    return times


def add_file(cluster: Cluster, times: list[int]) -> None:
    table = "time,v\n" + "".join(f"{at},{ROW}\n" for at in times)
    import_text(cluster, "relay.csv", table, "--amend", "live")


def add_backlog(cluster: Cluster, times: list[int]) -> None:
    backlog = [record("relay", OWN, time=f"@{at}") for at in times]
    assert {answer["status"] for answer in write(cluster, *backlog)} == {"late"}


def move(cluster: Cluster) -> None:
    cluster("sensors", "relay", "--move-to", 1 - group_of(cluster, "relay"))
    save(cluster, "relay", 0)


def values(records: list[Any]) -> list[float]:
    return [each["values"]["v"] for each in records]


def newest_revision(cluster: Cluster) -> str:
    return str(rows(cluster, "at", now(), "--with-late")[0]["revision"])


@pytest.mark.parametrize("order", ["file move backlog", "move file move backlog",
                                   "file move backlog move", "backlog move file"])
def test_every_read_shows_each_report_once(cluster: Cluster, order: str) -> None:
    times = a_gap(cluster, 8)
    span = f"@{times[0] - MS}", f"@{times[-1] + MS}"
    earlier = {}
    for step in order.split():
        if step == "move":
            move(cluster)
        elif step == "file":
            add_file(cluster, times)
        else:
            add_backlog(cluster, [times[1] - 333, times[2], times[4] + 333, times[7] + 333])
        revision = newest_revision(cluster)
        earlier[revision] = rows(cluster, "range", *span, "--revision", revision)

    expected = [ROW, OWN, OWN, ROW, OWN, ROW, ROW, OWN]
    for replica in range(3):
        shown = rows(cluster, "range", *span, "--with-late", "--replica", replica)
        assert values(shown) == expected
    # At the very time of a row whose record is just after it, the report before them shows.
    assert [values(picture(cluster, f"@{at}", "--with-late"))[0] for at in times] == [
        ROW, OWN, OWN, ROW, ROW, ROW, ROW, ROW]
    assert picture(cluster, f"@{times[4]}", "--with-late") == [shown[3]]
    [summary] = rows(cluster, "summary", *span, "--points", 1, "--with-late")
    assert (summary["count"], summary["mean"]) == (8, 1.5)
    events = rows(cluster, "events", *span, "--where", "v > 1.5", "--with-late")
    assert [each["stamp"] for each in events] == [shown[n]["stamp"] for n in (1, 3, 4, 5, 7)]
    for revision, answer in earlier.items():
        assert rows(cluster, "range", *span, "--revision", revision) == answer


def test_rows_of_many_pages_give_way(cluster: Cluster) -> None:
    times = a_gap(cluster, 10_000, MS // 10)
    add_file(cluster, times)
    move(cluster)
    add_backlog(cluster, [at for n, at in enumerate(times) if n % 7 > 0])
    shown = rows(cluster, "range", f"@{times[0] - 1}", f"@{times[-1]}", "--with-late")
    assert values(shown) == [OWN if n % 7 > 0 else ROW for n in range(len(times))]


def test_a_held_row_stays_away_when_its_record_is_just_outside_the_hold(cluster: Cluster) -> None:
    times = a_gap(cluster, 6)
    add_file(cluster, times)
    move(cluster)
    add_backlog(cluster, [times[1] - 333, times[4] + 333])
    hold = f"@{times[1] - 100}", f"@{times[4]}"
    view = "--revision", newest_revision(cluster)

    def answers() -> list[list[Any]]:
        return [rows(cluster, "range", *hold, *view), *(picture(cluster, at, *view) for at in hold)]

    before = answers()
    assert list(map(values, before)) == [[ROW, ROW], [OWN], [ROW]]
    cluster("hold", "add", *hold, "--why", "a fault")
    cluster("dataset", "set", "live", "--retention", "2s", "--yes")
    for group, sensor in enumerate(("here", "there")):
        place(cluster, sensor, group)
    past = now(0.2)
    for sensor in "here", "there":
        eventually(lambda: all(
            cluster("at", past, "--sensors", sensor, "--replica", replica,
                    expect=None).returncode == 4 for replica in range(3)))
    assert digests(cluster, past) == [EXPIRED] * 3
    assert answers() == before
