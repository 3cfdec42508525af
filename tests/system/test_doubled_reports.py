"""One report is stored once, however files have timed it."""

import json
import time
from pathlib import Path

import pytest
from harness import Cluster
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


@pytest.mark.parametrize("rate, flags", [(60, []), (60, ["--true-times", "--no-backlog"]),
                                         (0, [])])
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


@pytest.mark.parametrize("rate", [240, 360, 400, 1000])
@pytest.mark.parametrize("half", [0, 500_000], ids=["cut", "rounded"])
def test_milliseconds_fill_just_the_gap_and_give_way(trio: Cluster, rate: int, half: int) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", rate)
    first = reports()[0]
    times = [first + n * SECOND // rate for n in range(300)]
    given = [(each + half) // 10**6 * 10**6 for each in times]
    write_late(trio, times[:20] + times[81:])
    trio("import", table(trio, "a", given), "--amend", "live")
    assert shown(trio) == times[:20] + given[20:81] + times[81:]
    write_late(trio, [each for n, each in enumerate(times[:81]) if n >= 20 and n % 10])
    assert shown(trio) == [given[n] if 20 <= n < 81 and n % 10 == 0 else times[n]
                           for n in range(300)]


def test_times_too_coarse_for_the_rate_are_refused(trio: Cluster) -> None:
    first = reports()[0]
    # The last is evenly spaced, so only the sensor's own records show that it is not exact.
    for rate, unit, offset in [(480, 10**6, 0), (720, 10**6, 0), (960, 10**6, 0), (4000, 10**6, 0),
                               (60, 10**7, 0), (1000, 10**6, 700_000)]:
        trio("sensors", "meter", "--add", "v", "--rate", rate)
        first += 2 * SECOND
        times = [first + offset + n * SECOND // rate for n in range(100)]
        write_late(trio, times[:5])
        before = shown(trio)
        for given in rounded(times, unit), [each // unit * unit for each in times]:
            refusal = trio("import", table(trio, "a", given), "--amend", "live", expect=1).stderr
            assert "too coarse" in refusal and "archive" in refusal
        assert shown(trio) == before


def test_even_milliseconds_need_a_record_that_shows_them_exact(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 1000)
    first = reports()[0]
    times = [first + n * 10**6 for n in range(40)]
    file = table(trio, "a", times)
    assert "--no-backlog" in trio("import", file, "--amend", "live", expect=1).stderr
    assert not shown(trio)
    trio("import", file, "--amend", "live", "--no-backlog")
    assert shown(trio) == times


def test_rows_that_may_not_give_way_are_named(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 1)
    first = reports()[0]
    write_late(trio, [first + 3 * 10**8])
    file = table(trio, "a", [first + n * SECOND for n in range(30)])
    [note] = trio.json("import", file, "--amend", "live", "--json")["notes"]
    assert "shown beside these rows" in note


def test_a_tracked_clocks_open_gap_needs_a_flag(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 60, "--free-running")
    times = reports()
    file = table(trio, "a", times)
    assert "--no-backlog" in trio("import", file, "--amend", "live", expect=1).stderr
    assert not shown(trio)
    trio("import", table(trio, "b", [times[-1] + SECOND]), "--amend", "live", "--no-backlog")
    assert "--no-backlog" in trio("import", file, "--amend", "live", expect=1).stderr
    trio("write", input=json.dumps({"sensor": "meter", "values": {"v": 1.5}}) + "\n")
    trio("at", "now", "--wait", "60s")
    trio("import", file, "--amend", "live")
    assert shown(trio)[:60] == times
