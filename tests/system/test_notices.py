"""Python and SQL say what an answer leaves out, as the commands do."""

import time
import warnings
from collections.abc import Callable

import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff
from usage import MS, import_text, nanos, record, rows, save, write


def backlog(cluster: Cluster) -> tuple[int, int]:
    """Gives a span at whose end `meter` has a gap, with two late records in it."""
    cluster("sensors", "meter", "--add", "v", "--rate", 100)
    first = nanos(save(cluster, "meter"))
    save(cluster, "sound")
    end = time.time_ns() + 300 * MS
    cluster("at", f"@{end}", "--wait", "30s")
    answers = write(cluster, *(record("meter", 7, time=f"@{end - ago * MS}") for ago in (100, 50)))
    assert [each["status"] for each in answers] == ["late"] * 2
    eventually(lambda: len(rows(cluster, "late")) == 2)
    return first - 1, end


def warnings_of(read: Callable[[], object]) -> list[str]:
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        read()
    caller = read.__code__.co_filename
    assert all(each.category is ff.DataWarning and each.filename == caller for each in caught)
    return [str(each.message) for each in caught]


GAPS = "1 sensor had gaps, which `gaps` lists: meter"
LATE = "1 sensor had late records, which `with_late` shows: meter"


def test_python_warns_of_a_gap_and_a_backlog(trio: Cluster) -> None:
    start, end = backlog(trio)
    store = ff.connect(trio.file)
    for read in (lambda: store.range(start, end).load(), lambda: store.summary(start, end),
                 lambda: store.at(end), lambda: store.events(start, end, where="v > 5"),
                 lambda: store.rank(start, end, where="v > 5")):
        assert warnings_of(read) == [GAPS, LATE]
    assert LATE not in warnings_of(lambda: store.range(start, end, with_late=True))
    assert warnings_of(lambda: store.at(end, sensors="sound")) == []
    assert warnings_of(lambda: ff.connect(trio.file, warn=False).at(end)) == []


def test_its_gaps_name_a_sensor_whose_records_are_all_late(trio: Cluster) -> None:
    trio("sensors", "meter", "--add", "v", "--rate", 100)
    end = nanos(save(trio, "sound")) + 300 * MS
    trio("at", f"@{end}", "--wait", "30s")
    write(trio, record("meter", 7, time=f"@{end - 100 * MS}"))
    eventually(lambda: rows(trio, "late"))
    assert warnings_of(lambda: ff.connect(trio.file).gaps(1, end)) == [LATE]
    assert warnings_of(lambda: ff.connect(trio.file).gaps(1, end, with_late=True)) == []
    assert warnings_of(lambda: ff.connect(trio.file, warn=False).gaps(1, end)) == []


def test_so_does_sql_and_it_lists_them(trio: Cluster, capfd: pytest.CaptureFixture[str]) -> None:
    pytest.importorskip("duckdb", reason="Debian has no DuckDB")
    start, end = backlog(trio)
    store, span = ff.connect(trio.file), f"{start}, {end}"

    def said_by(query: str) -> list[str]:
        store.sql(query).fetchall()
        return capfd.readouterr().err.replace("freezeframe: ", "").splitlines()

    for source in (f"range({span})", f"range({span}) limit 1", f"at({end})", f"summary({span})",
                   f"events({span}, condition := 'v > 5')"):
        assert said_by(f"from freezeframe_{source}") == [GAPS, LATE], source
    assert said_by(f"from freezeframe_range({span}, warn := false)") == []
    assert said_by(f"from freezeframe_gaps({span})") == [LATE]
    assert said_by(f"from freezeframe_gaps({span}, warn := false)") == []
    assert said_by(f"from freezeframe_at({end}, sensors := 'sound')") == []
    assert store.sql(f"from freezeframe_notices({span})").fetchall() == [
        ("gaps", "meter", GAPS), ("late", "meter", LATE)]
    assert store.sql(f"select sensor, v, reason from freezeframe_late({span})").fetchall() == [
        ("meter", 7, "late")] * 2
    assert store.sql(f'select sensor, epoch_ns("from") from freezeframe_gaps({span})'
                     ).fetchall() == [(each["sensor"], nanos(each["from"]))
                                      for each in rows(trio, "gaps", f"@{start}", f"@{end}")]
    assert store.sql(f"select sum(late_records) from freezeframe_gaps({span}, with_late := true)"
                     ).fetchall() == [(2,)]


def test_of_says_why_it_is_nan_beside_a_sensor_that_rounds_its_times_up(trio: Cluster) -> None:
    for name, half in ("cut", 0), ("rounded", 30):
        text = "".join(f"{1700 * 10**12 + (n * 10**6 + half) // 60},{n}\n" for n in range(60))
        import_text(trio, f"{name}.csv", "time,v\n" + text, "--dataset", "event", "--rate", 60,
                    *([] if half else ["--keep-open"]))
    notice = "1 sensor reported just before 'rounded', so `of` is NaN in those records: cut"
    store = ff.connect(trio.file)
    for own, other, expected in ("cut", "rounded", True), ("rounded", "cut", False):
        derive = f'd = v - of("{other}", v)'
        said = trio("range", "@1", "now", "--dataset", "event", "--sensors", own,
                    "--derive", derive).stderr
        assert (notice in said, "`of`" in said) == (expected, expected)
        assert (notice in warnings_of(lambda: store.range(
            1, "now", dataset="event", sensors=own, derive=derive))) == expected
