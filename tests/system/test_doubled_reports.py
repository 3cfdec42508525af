"""One report is stored once, however files have timed it."""

import json
import time
from pathlib import Path

import pytest
from harness import Cluster
from known_bugs import known_bug
from usage import SECOND, archived, nanos, rows


def reports() -> list[int]:
    first = (int(time.time()) - 60) * SECOND
    return [first + n * SECOND // 60 for n in range(60)]


def table(cluster: Cluster, name: str, times: list[int]) -> Path:
    path = cluster.dir / f"{name}.csv"
    path.write_text("time,sensor,v\n" + "".join(f"{each},meter,1.5\n" for each in times))
    return path


def shown(cluster: Cluster) -> list[int]:
    return [nanos(each["time"]) for each in rows(cluster, "range", "@1", "now", "--with-late")]


def write_late(cluster: Cluster, times: list[int]) -> None:
    cluster("write", expect=9, input="".join(
        json.dumps({"sensor": "meter", "time": f"@{each}", "values": {"v": 1.5}}) + "\n"
        for each in times))


def rounded(times: list[int], unit: int) -> list[int]:
    return [(each + unit // 2) // unit * unit for each in times]


def cut(times: list[int]) -> list[int]:
    return [each // 1000 * 1000 for each in times]


def test_an_archive_knows_a_cut_time_for_a_rounded_one(trio: Cluster) -> None:
    times = reports()
    trio("import", table(trio, "a", cut(times)), table(trio, "b", rounded(times, 1000)),
         "--dataset", "a")
    assert [nanos(each["time"]) for each in archived(trio, "a")] == cut(times)


@pytest.mark.parametrize("rate, unit, count", [(0, 1000, 12), (60, 1000, 60), (60, 10**6, 60)])
def test_rounded_rows_fill_only_the_gap(trio: Cluster, rate: int, unit: int, count: int) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", rate)
    times = reports()[:count]
    own, given = cut(times), rounded(times, unit)
    write_late(trio, own[:4] + own[8:])
    trio("import", table(trio, "a", given), "--amend", "live")
    assert shown(trio) == own[:4] + given[4:8] + own[8:]


@pytest.mark.parametrize("rate, flags", [(60, []), (60, ["--true-times"]), (0, [])])
@pytest.mark.parametrize("together", [False, True])
def test_a_second_recorder_fills_only_what_the_first_left(trio: Cluster, rate: int,
                                                          flags: list[str], together: bool) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", rate)
    times = reports()
    others = [each + 3_000_000 for each in times]
    files = [table(trio, "a", times[:40]), table(trio, "b", others)]
    for some in [files] if together else [files[:1], files[1:]]:
        trio("import", *some, "--amend", "live", *flags)
    assert shown(trio) == times[:40] + others[40:]


def test_rows_at_uneven_steps_double_no_report(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 60)
    times = reports()
    write_late(trio, times)
    trio("import", table(trio, "a", [each + n % 3 * 3_500_000 for n, each in enumerate(times)]),
         "--amend", "live")
    assert shown(trio) == times


@pytest.mark.parametrize("rate", [0, 1])
def test_a_burst_between_two_records_is_added(trio: Cluster, rate: int) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", rate)
    first = reports()[0]
    slow = [first + n * SECOND for n in range(30)]
    both = sorted(slow + [slow[15] + n * 10**6 for n in range(200, 400)])
    trio("import", table(trio, "a", slow), "--amend", "live")
    trio("import", table(trio, "b", both), "--amend", "live")
    assert shown(trio) == both


@pytest.mark.parametrize("rate, unit, offset", [(0, 1000, 0), (60, 1000, 0), (60, 10**6, 0),
                                                (60, 1000, -5 * 10**6)])
def test_a_row_gives_way_to_its_backlog(trio: Cluster, rate: int, unit: int, offset: int) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", rate)
    times = reports()
    own, given = cut(times), [each + offset for each in rounded(times, unit)]
    report = trio.json("import", table(trio, "a", given), "--amend", "live", "--json")
    write_late(trio, own[:20] + own[25:])
    assert shown(trio) == own[:20] + given[20:25] + own[25:]
    assert [nanos(each["time"]) for each in
            rows(trio, "range", "@1", "now-30s", "--revision", report["revision"])] == given


def test_a_burst_does_not_give_way_to_a_slow_backlog(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 1)
    first = reports()[0]
    burst = [first + n * 10**6 for n in range(2, 200)]
    trio("import", table(trio, "a", burst), "--amend", "live")
    write_late(trio, [first])
    assert shown(trio) == [first, *burst]


@pytest.mark.parametrize("rate", [600, 720, 960])
@pytest.mark.parametrize("half", [0, 500_000], ids=["cut", "rounded"])
def test_coarse_times_fill_just_the_gap(trio: Cluster, rate: int, half: int) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", rate)
    first = reports()[0]
    times = [first + n * SECOND // rate for n in range(300)]
    given = [(each + half) // 10**6 * 10**6 for each in times]
    write_late(trio, times[:20] + times[41:])
    trio("import", table(trio, "a", given), "--amend", "live")
    assert shown(trio) == times[:20] + given[20:41] + times[41:]


def test_a_backlog_hides_no_row_of_a_report_that_it_lacks(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 960)
    first = reports()[0]
    times = [first + n * SECOND // 960 for n in range(100)]
    given = [each // 10**6 * 10**6 for each in times]
    trio("import", table(trio, "a", given), "--amend", "live")
    write_late(trio, [each for n, each in enumerate(times) if n % 10])
    assert set(given[::10]) <= set(shown(trio))


@known_bug("a fast row in milliseconds may not give way to a later backlog", "== times")
def test_a_fast_rounded_row_gives_way_to_its_backlog(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 720)
    first = reports()[0]
    times = [first + n * SECOND // 720 for n in range(100)]
    trio("import", table(trio, "a", rounded(times, 10**6)), "--amend", "live")
    write_late(trio, times)
    assert shown(trio) == times
