"""The DuckDB extension."""

from typing import Any

import numpy as np
import pytest
from harness import Cluster
from pmu_fleet import LARGE, PERIOD, PMUS, SPAN, START, load_fleet, load_mixed
from python_package import freezeframe as ff
from usage import MS, import_text, save, write

duckdb = pytest.importorskip("duckdb", reason="Debian has no DuckDB")
WHOLE = f"'{SPAN[0]}', '{SPAN[1]}'"


def test_each_function_gives_its_read(trio: Cluster) -> None:
    load_fleet(trio)

    def ask(query: str, **parameters: Any) -> Any:
        query = query.replace("FLEET", "dataset := 'fleet', alias := ['V=*_VA', 'hz=*_F']")
        return store.sql(query, parameters).fetchall()

    store = ff.connect(trio.file)
    for at in (START + PERIOD, "'2023-11-14T22:13:20.02Z'", "timestamp '2023-11-14 22:13:20.02'",
               "timestamptz '2023-11-14 23:13:20.02+01'",
               "timestamp_ns '2023-11-14 22:13:20.039999999'"):
        assert ask(f'select sensor, "V.mag", state from freezeframe_at({at}, FLEET) order by 2'
                   ) == [(name, 1000 * p + 1, "ok") for p, name in enumerate(PMUS)]
    assert ask("select count(*), max(x) from freezeframe_range($a, $b, FLEET, sensors := 'b*', "
               "derive := 'x = 2 * hz')", a=SPAN[0], b=SPAN[1]) == [(100, 100.5)]
    assert ask(f"select count(*), sum(value) from freezeframe_range({WHOLE}, FLEET, long := true, "
               "every := '1s') where unit = 'Hz'") == [(9, 9 * 50.25)]
    for name in ('"where"', "condition"):
        assert ask(f"select sensor, epoch_ns(stamp), begins from freezeframe_events({WHOLE}, "
                   f"FLEET, {name} := 'V.mag > 2050')") == [(PMUS[2], START + 51 * PERIOD, True)]
    assert ask(f"select max from freezeframe_summary({WHOLE}, FLEET, sensors := 'ash', "
               "channels := 'V.mag', every := '1s') order by 1") == [(0,), (50,), (99,)]
    assert ask("select sensor, rate, channels from freezeframe_sensors(dataset := 'fleet') "
               "order by 1") == [(name, 0, 3) for name in sorted(PMUS)]
    assert ask("select count(*) from freezeframe_sensors(dataset := 'fleet', long := true) "
               "where unit = 'kV'") == [(3,)]


def test_the_rows_do_not_depend_on_the_columns_that_are_used(trio: Cluster) -> None:
    load_mixed(trio)
    store = ff.connect(trio.file)
    source = f"from freezeframe_range({WHOLE}, dataset := 'mixed')"
    whole = store.sql(f"select * exclude (stamp, time) {source} order by stamp, sensor")
    columns = dict(zip(whole.columns, zip(*whole.fetchall())))
    assert [columns[name][:3] for name in ("v", "V:2", "n:int64", "note")] == [
        (1.5, 0.1, None), (None, False, None), (LARGE, None, None), (None, None, 'é,"x')]
    for name, values in columns.items():
        alone = store.sql(f'select "{name}" {source} order by stamp, sensor').fetchall()
        assert alone == [(value,) for value in values]
    assert store.sql(f"select count(*) {source}").fetchall() == [(21,)]


def test_a_range_that_is_read_in_parallel_has_each_record_once(cluster: Cluster) -> None:
    pandas = pytest.importorskip("pandas")
    store = ff.connect(cluster.file)
    numbers = np.arange(700_000)
    names = np.array([f"a-long-name-of-sensor-{n}" for n in range(7)])[numbers % 7]
    store.import_table(pandas.DataFrame({"sensor": names, "time": START + numbers // 7 * MS,
                                         "n": numbers}), dataset="big")
    source = "from freezeframe_range('@1', 'now', dataset := 'big')"
    found = store.sql(f"select sensor, n, stamp {source} order by n").fetchnumpy()
    assert (found["n"] == numbers).all() and (found["sensor"] == names).all()
    assert (found["stamp"].astype(int) == START + numbers // 7 * MS).all()
    assert len(store.sql(f"select * {source} limit 3").fetchall()) == 3


def test_a_refusal_fails_the_query(trio: Cluster) -> None:
    save(trio, "a")
    store = ff.connect(trio.file)
    for call, why in (("range('now', 'now+1h', wait := '0s')", "unstable"),
                      ("events('now', 'now+1h', wait := '0s')", "unstable"),
                      ("range('@9', '@1')", "after its end"), ("at('soon')", "usage"),
                      ("at(null)", "NULL"), ("at('stable', sensors := 'b')", "not_found"),
                      ("at('stable', sensors := [])", "is empty"),
                      ("at('stable', dataset := ['a', 'b'])", "one value")):
        with pytest.raises(duckdb.Error, match=why):
            store.sql(f"from freezeframe_{call}").fetchall()


def test_a_derived_column_adds_no_rows(trio: Cluster) -> None:
    write(trio, {"sensor": "a", "values": {"i": 1, "x": 2}}, {"sensor": "b", "values": {"i": 5}})
    query = ("select sensor, p from freezeframe_at('now', derive := 'p = i * 2', channels := 'x', "
             "wait := '60s')")
    assert ff.connect(trio.file).sql(query).fetchall() == [("a", 2)]


def test_a_dataset_that_is_made_again_is_read(trio: Cluster) -> None:
    store = ff.connect(trio.file)
    for value in 1, 2:
        import_text(trio, "relay.csv", f"time,v\n1700000000,{value}\n", "--dataset", "event")
        query = "select max from freezeframe_summary('@1', 'now', dataset := 'event')"
        assert store.sql(query).fetchall() == [(value,)]
        trio("dataset", "drop", "event", "--yes")


def test_an_integer_beside_a_null_is_not_rounded(trio: Cluster) -> None:
    column = pytest.importorskip("pyarrow").array([2**53 + 1, None])
    with ff.connect(trio.file).writer() as writer:
        writer.declare("meter", {"v": "float64"})
        with pytest.raises(ff.Invalid, match="round"):
            writer.append_many("meter", {"v": column})


def test_an_instant_means_what_it_does_to_the_store(trio: Cluster) -> None:
    pandas = pytest.importorskip("pandas")
    trip = "2021-01-01T12:00:01.185999989Z"
    import_text(trio, "relay.csv", f"time,tripped\n2021-01-01T12:00:00Z,false\n{trip},true\n",
                "--dataset", "fault", "--rate", 0)
    store = ff.connect(trio.file, tz="Asia/Tokyo")
    exact = pandas.Timestamp(trip)
    local = exact.tz_convert("Asia/Tokyo")
    for at, tripped in ((exact, True), (local, True), (local.tz_localize(None), True),
                        (exact - pandas.Timedelta(1), False), (exact.to_datetime64(), True),
                        (np.datetime64("2021-01-01T12:00:02"), True),
                        ("2021-01-01 21:00:00.5", False)):
        assert store.at(at, dataset="fault")["tripped"].tolist() == [tripped]
        for mark, parameters in ("?", [at]), ("$at", {"at": at}):
            assert store.sql(f"select tripped from freezeframe_at({mark}, dataset := 'fault')",
                             parameters).fetchall() == [(tripped,)], at
    whole = "freezeframe_range(date '2021-01-01', date '2021-01-03', dataset := 'fault')"
    assert store.sql(f"select tripped from {whole} where stamp = ?",
                     [exact]).fetchall() == [(True,)]
    # The functions' own instants are in UTC.
    assert store.sql(f"select tripped from freezeframe_at(timestamp_ns '{trip}', "
                     "dataset := 'fault')").fetchall() == [(True,)]
