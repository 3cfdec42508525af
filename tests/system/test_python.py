"""The Python package, against real nodes."""

import datetime
import gc
import os
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, Cluster, eventually
from python_package import FOLDER
from python_package import freezeframe as ff

LONG = "60s"
FAULT = 1_799_071_327_000_350_001  # 2027-01-04T14:02:07.000350001Z


@pytest.fixture
def store(cluster: Cluster) -> ff.Store:
    return ff.connect(cluster.file)


def python(cluster: Cluster, folder: Path, packages: Path, *args: object) -> str:
    env = {**cluster.env, "PYTHONPATH": str(packages), "MPLBACKEND": "agg"}
    return subprocess.run([sys.executable, *map(str, args)], env=env, cwd=folder, text=True,
                          stdout=subprocess.PIPE, timeout=PATIENCE_S, check=True).stdout


def mixed_table(rows: int) -> pd.DataFrame:
    """Two sensors with different channels, in no order, and with times that repeat."""
    random = np.random.default_rng(3)
    pmu = pd.DataFrame({"sensor": "north/pmu", "hz": random.normal(60, 1, rows).astype("f4")})
    relay = pd.DataFrame({
        "sensor": "south/relay",
        "count": pd.array(random.integers(2**62, 2**63 - 1, rows), "Int64"),
        "open": pd.array(random.random(rows) < 0.5, "boolean"),
        "mode": random.choice(["Störung", "auto"], rows),
    })
    table = pd.concat([pmu.astype({"hz": "Float32"}), relay], ignore_index=True)
    table["t"] = pd.to_datetime(FAULT + random.integers(1, 10 * rows, 2 * rows), utc=True)
    return table


def test_an_effect_is_stamped_after_its_cause(store: ff.Store, cluster: Cluster) -> None:
    with store.writer() as writer:
        trip = writer.append("relay-7", {"tripped": 1})
        opened = writer.append("breaker-2", {"open": True}, causes=[trip])
    assert trip.status == "saved" and trip.stamp <= opened.stamp
    picture = store.at(opened.stamp, wait=LONG, classes=None)
    frame = picture.to_pandas().set_index("sensor")
    assert list(frame.columns) == ["stamp", "time", "state", "flags", "tripped", "open"]
    assert frame["tripped"]["relay-7"] == 1 and frame["open"]["breaker-2"]
    assert frame["open"]["relay-7"] is pd.NA and np.isnan(frame["tripped"]["breaker-2"])
    assert frame["stamp"]["relay-7"] == pd.Timestamp(trip.stamp).tz_localize("UTC")
    assert list(picture["tripped"].mask) == [False, True]  # type: ignore[attr-defined]
    digest = cluster.json("digest", f"{picture.at}Z", "--json")["digest"]
    assert store.digest(picture.at) == store.verify(picture.at, digest, wait=LONG) == digest
    with store.writer() as writer:
        assert writer.append("relay-7", {"tripped": 0}, causes=[picture]).stamp > picture.at


def test_arrays_go_in_and_come_back_as_views(store: ff.Store) -> None:
    names = [f"pmu-{n:04}" for n in range(1000)]
    with store.writer() as writer:
        writer.declare(names, {"hz": "float32", "raw": "V2"}, rate=1e9, tags={"kind": "pmu"})
        for tick in range(5):
            writer.append_many(names, {"hz": np.arange(1000.0) + tick, "raw": b"a\0"})
    arrays = store.at("now", tags={"kind": "pmu"}, wait=LONG).to_numpy()
    assert len(store.range(0, "now", wait=LONG).load()) == 5000
    assert store.sensors("pmu-000[12]") == ["pmu-0001", "pmu-0002"]
    store.close()
    gc.collect()
    assert list(arrays["sensor"]) == names and set(arrays["state"]) == {"stale"}
    assert arrays["hz"].dtype == np.float32 and list(arrays["hz"]) == list(range(4, 1004))
    assert arrays["raw"].tobytes() == b"a\0" * 1000
    assert not arrays["hz"].flags.owndata and not arrays["hz"].flags.writeable


def test_append_stores_and_refuses_just_what_append_many_does(store: ff.Store) -> None:
    values: list[Any] = [
        0, 1, True, -1, 2, 65_535, 65_536, 2**24 + 1, 2**53, 2**53 + 1, 2**63 - 1, 2**63, 0.1, 1.0,
        1e39, float("inf"), -0.0, np.float32(0.1), np.float64(2), "", "Süd", "Süden", b"ab", b"a\0",
        b"a", None]
    kinds = ["float32", "float64", "int64", "uint16", "bool", "U4", "V2"]
    with store.writer() as writer:
        ways: list[Any] = [writer.append, writer.append_many]
        for kind in kinds:
            writer.declare([f"one-{kind}", f"many-{kind}"], {"x": kind})
            for value in values:
                refusals = 0
                for append, name in zip(ways, ("one", "many")):
                    try:
                        append(f"{name}-{kind}", {"x": value})
                    except ff.Invalid:
                        refusals += 1
                assert refusals != 1, (kind, value)
        for wrong in ("", "y", "xy"):
            with pytest.raises(ff.Invalid, match="channels"):
                writer.append("one-bool", dict.fromkeys(wrong, 1))
    for kind in kinds:
        one, many = (store.range(0, "now", sensors=f"{name}-{kind}", wait=LONG).load()["x"]
                     for name in ("one", "many"))
        assert len(one) > 1 and repr(one.tolist()) == repr(many.tolist()), kind


def write_in_two_units(store: ff.Store) -> ff.Picture:
    with store.writer() as writer:
        for name, unit in (("bus", "kV"), ("meter", "V")):
            writer.declare(name, {"v": "float32", "f": "float32"}, units={"v": unit, "f": "Hz"},
                           tags={"kind": name})
            writer.append(name, {"v": 230, "f": 50})
    return store.at("now", wait=LONG)


def test_values_in_different_units_never_share_a_column(store: ff.Store) -> None:
    frame = write_in_two_units(store).to_pandas()
    assert frame.attrs["units"] == {"v [kV]": "kV", "f": "Hz", "v [V]": "V"}
    assert frame["v [kV]"].count() == frame["v [V]"].count() == 1 and frame["f"].count() == 2
    assert store.at("now", sensors="bus", wait=LONG).units == {"v": "kV", "f": "Hz"}
    assert list(store.summary(0, "now", wait=LONG)["unit"]) == ["kV", "Hz", "V", "Hz"]
    catalogue = store.sensors().table().to_pandas()
    assert list(catalogue.loc[2]) == ["meter", "v", "float32", "V", 0, "meter"]
    assert len(store.sensors("none*").table()) == 0


def test_polars_duckdb_and_parquet_take_tables_with_units(store: ff.Store, tmp_path: Path) -> None:
    parquet, polars, duckdb = map(pytest.importorskip, ("pyarrow.parquet", "polars", "duckdb"))
    picture = write_in_two_units(store)
    records = store.range(0, picture.at)
    records.to_parquet(tmp_path / "a.parquet")
    assert parquet.read_schema(tmp_path / "a.parquet").field("f").metadata == {b"unit": b"Hz"}
    assert polars.DataFrame(picture)["v [kV]"].to_list() == [230, None]
    assert duckdb.sql("select sum(f) from records").fetchall() == [(100,)]


def test_every_kind_of_instant_is_exact(cluster: Cluster) -> None:
    store = ff.connect(cluster.file, tz="America/New_York")
    store.import_table(pd.DataFrame({"time": [FAULT, FAULT + 1], "n": [1, 2]}), dataset="event")
    exact = pd.Timestamp(FAULT, tz="UTC")
    spellings: list[Any] = [
        FAULT, np.int64(FAULT), np.datetime64(FAULT, "ns"), exact, exact.tz_convert("Asia/Kolkata"),
        "2027-01-04T14:02:07.000350001Z", "2027-01-04 09:02:07.000350001",
        pd.Timestamp("2027-01-04 09:02:07.000350001"),
    ]
    for instant in spellings:
        assert list(store.at(instant, dataset="event")["n"]) == [1], instant
    assert len(store.at(datetime.datetime(2027, 1, 4, 9, 2, 7, 350), dataset="event")) == 0
    assert list(store.at("stable", dataset="event", wait=0)["n"]) == [2]
    refused: list[Any] = [float(FAULT), np.datetime64("3000-01-01"), np.datetime64("NaT"), pd.NaT,
                          datetime.datetime(2026, 11, 1, 1, 30), 2**70]
    for instant in refused:
        with pytest.raises((TypeError, ff.Invalid)):
            store.at(instant, dataset="event")


def test_refusals_are_exceptions(store: ff.Store, tmp_path: Path) -> None:
    with pytest.raises(ff.Unstable, match="not stable"):
        store.at("now+1h", wait="10ms")
    with pytest.raises(ff.Unstable):
        store.range("now", "now+1h", wait=datetime.timedelta(milliseconds=10))
    with pytest.raises(ff.NotFound):
        store.at("now", dataset="nowhere")
    with pytest.raises(ff.Error, match="missing.toml"):
        ff.connect(tmp_path / "missing.toml")
    with pytest.raises(ff.Mismatch):
        store.verify("now", "f" * 32, wait=LONG)
    with pytest.raises(ff.Rejected, match="relay-7"), store.writer() as writer:
        writer.declare("relay-7", {"n": "uint16"})
        for value in (-1, 65536, 0.5, "1", None):
            with pytest.raises(ff.Invalid, match="'n'"):
                writer.append("relay-7", {"n": value})
        with pytest.raises(ff.Invalid, match="exactly"):
            writer.append("meter", {"joules": 2**53 + 1})
        late = writer.append("relay-7", {"n": 1}, time="now-1s")
    assert late.status == "late"
    assert eventually(lambda: list(store.rejected()["reason"])) == ["late"]


def test_other_threads_run_while_a_read_waits(store: ff.Store) -> None:
    reading = threading.Thread(target=lambda: store.at("now+2s", wait=LONG))
    reading.start()
    answered = 0
    while reading.is_alive():
        answered += len(store.at("now-1s", wait=LONG)) == 0
    assert answered > 10


def test_an_imported_table_comes_back_unchanged(store: ff.Store) -> None:
    table = mixed_table(20_000)
    assert store.import_table(table, dataset="event", time="t") == len(table)
    event = store.range(FAULT, FAULT + 10**9, dataset="event")
    expected = table.sort_values(["t", "sensor"], kind="stable", ignore_index=True)
    frame = event.to_pandas()
    assert frame["stamp"].equals(expected["t"])
    assert list(frame["sensor"]) == list(expected["sensor"])
    assert frame["count"].equals(expected["count"]) and frame["open"].equals(expected["open"])
    assert list(frame["mode"].fillna("none")) == list(expected["mode"].fillna("none"))
    assert np.array_equal(frame["hz"], expected["hz"].to_numpy("f4", na_value=np.nan), True)

    sizes: list[int] = []
    event.for_each_chunk(lambda chunk: sizes.append(len(chunk)), rows=1000)
    assert sum(sizes) == len(table) and len(sizes) > 2
    with pytest.raises(ZeroDivisionError):
        event.for_each_chunk(lambda _: 1 / 0, rows=1)

    summary = store.summary(FAULT, FAULT + 200_000, points=10, dataset="event", sensors="north/*")
    windows = summary.to_pandas()
    assert set(windows["channel"]) == {"hz"} and windows["count"].sum() == 20_000
    assert (windows["min"].min(), windows["max"].max()) == (frame["hz"].min(), frame["hz"].max())
    with pytest.raises(ff.Unsafe):
        store.import_table(table, dataset="event", time="t")


def test_a_bad_table_leaves_no_trace(store: ff.Store) -> None:
    good = pd.DataFrame({"time": pd.to_datetime(["2026-11-01 00:30", "2026-11-01 03:30"]), "v": 1})
    for table, cause in [
        (good.assign(note=["text", 1]), "'note'"),
        (good.assign(time=[good["time"][0], pd.NaT]), "row 1"),
        (good.assign(time=good["time"] + pd.Timedelta(hours=1)), "twice"),
        (good.rename(columns={"time": "when"}), "no column 'time'"),
    ]:
        with pytest.raises(ff.Invalid, match=cause):
            store.import_table(table, dataset="event", tz="America/New_York")
    store.import_table(good.set_index("time"), dataset="event", tz="America/New_York")
    stamps = store.range(0, "stable", dataset="event").to_numpy()["stamp"]
    assert list(stamps.astype("M8[m]").astype(str)) == ["2026-11-01T04:30", "2026-11-01T08:30"]


def test_parquet_goes_out_and_in_again(store: ff.Store, tmp_path: Path) -> None:
    parquet = pytest.importorskip("pyarrow.parquet", reason="Debian has no pyarrow")
    store.import_table(mixed_table(500), dataset="event", time="t")
    span = FAULT, FAULT + 10**9
    store.range(*span, dataset="event").to_parquet(tmp_path / "event.parquet")
    table = parquet.read_table(tmp_path / "event.parquet")
    assert str(table["stamp"].type) == "timestamp[ns, tz=UTC]" and table["count"].null_count == 500
    store.import_table(tmp_path / "event.parquet", dataset="copy", time="stamp")
    order = [("sensor", "ascending")]
    copy = store.range(*span, dataset="copy").to_arrow().select(table.column_names)
    assert copy.sort_by(order).equals(table.sort_by(order))
    # Random times give a sensor no rate, so it is never stale.
    assert store.at(span[1], dataset="event").to_arrow()["state"].to_pylist() == ["ok"] * 2
    empty = store.range(span[1], span[1] + 1, dataset="event").to_arrow()
    assert len(empty) == 0 and empty.schema == table.schema


def test_the_worked_example_finds_the_first_relay(cluster: Cluster, tmp_path: Path) -> None:
    python(cluster, tmp_path, FOLDER, ROOT / "examples/simulate_line_fault.py")
    report = python(cluster, tmp_path, FOLDER, ROOT / "examples/which_relay_tripped_first.py")
    assert report.startswith("cedar/relay tripped first") and report.count("True") == 1
    assert (tmp_path / "line-fault.png").read_bytes().startswith(b"\x89PNG")


def test_the_wheel_works_outside_the_checkout(cluster: Cluster, tmp_path: Path) -> None:
    site = tmp_path / "site"
    cluster.env["FREEZEFRAME_BUILD"] = str(PROGRAM.parent)
    python(cluster, tmp_path, Path(os.devnull), "-m", "pip", "install", "--no-index", "--no-deps",
           "--no-cache-dir", "--no-build-isolation", "--target", site, ROOT)
    subprocess.run([site / "bin/freezeframe", "status"], env=cluster.env, check=True)
    script = "import freezeframe as f; print(f.__file__, len(f.connect().at('now', wait='60s')))"
    assert python(cluster, tmp_path, site, "-c", script).split() == [
        str(site / "freezeframe/__init__.py"), "0"]
    assert (site / "freezeframe/py.typed").exists()


def test_one_sensor_may_have_a_hundred_channels(store: ff.Store) -> None:
    with store.writer() as writer:
        writer.append_many("wide", {f"c{n}": np.arange(3.0) + n for n in range(100)})
    assert store.range(0, "now", wait=LONG).load().to_numpy()["c99"].tolist() == [99, 100, 101]


def test_a_forked_child_reads_and_is_refused_its_parents_writer(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    script = """if True:
        import os, sys, freezeframe
        store = freezeframe.connect()
        with store.writer() as writer:
            stamp = writer.append("relay", {"v": 1.0}).stamp
            before = store.range(0, stamp, wait="60s")
            if os.fork() == 0:
                print(len(store.at(stamp, wait="60s")), len(before.load()), flush=True)
                assert before.sensors_with_late_records == []
                try:
                    writer.append("relay", {"v": 2.0}).status
                except freezeframe.Invalid:
                    sys.exit(7)
            print(os.waitstatus_to_exitcode(os.wait()[1]), writer.append("relay", {"v": 3}).status)
    """
    assert python(cluster, tmp_path, FOLDER, "-c", script).split() == ["1", "1", "7", "saved"]
