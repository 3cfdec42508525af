"""A range of several blocks, which the reader decodes on its own threads, in either order."""

import csv
import io
from collections.abc import Mapping
from typing import Any

import numpy as np
import pytest
from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import Site
from usage import MS, SECOND, record, write

START = 1_700_000_000 * SECOND
REPORTS = 150_000
END = START + REPORTS * MS
SPAN = START + 1234 * MS + 1, END - 4321 * MS
CHANNELS: dict[str, dict[str, str]] = {
    "even": {"v": "float32", "w": "float64"}, "twin": {"w": "float32", "v": "float32"},
    "uneven": {"v": "float32", "w": "float64"}, "scaled": {"on": "bool", "w": "int16"},
    "slow": {"word": "V8", "v": "float32"}}

masked: Any = np.ma  # NumPy 1.24 gives it no types.
Written = dict[str, dict[str, Any]]


@pytest.fixture
def written(trio: Cluster) -> Written:
    """Each sensor's columns within SPAN, as a read must give them."""
    random, found = np.random.default_rng(1), {}
    trio("dataset", "create", "d", "--archive")
    with ff.connect(trio.file).writer(dataset="d") as writer:
        for name, channels in CHANNELS.items():
            time = START + np.arange(1, REPORTS, 1000 if name == "slow" else 1) * MS
            time += random.integers(0, MS, len(time)) * (name == "uneven")
            values = {channel: random.integers(0, 2 if kind == "bool" else 999, len(time))
                      .astype(kind) for channel, kind in channels.items()}
            writer.declare(name, channels, scales={"w": 0.25} if name == "scaled" else None)
            writer.append_many(name, values, time=time)
            if name == "scaled":
                values["w"] = values["w"] / 4
            within = (time > SPAN[0]) & (time <= SPAN[1])
            found[name] = {key: column[within] for key, column in {"stamp": time, **values}.items()}
    trio("dataset", "finish", "d")
    rewritten = (2**62 - 1).to_bytes(8, "little")  # The base then starts with the end of time.
    for node in trio.nodes:
        eventually(lambda: any(rewritten in base.read_bytes()[:32]
                               for base in trio.data_dir(node).glob("group-*/base")))
    return found


def check(table: Mapping[str, Any], written: Written, order: str) -> None:
    stamps, names = table["stamp"].view("i8"), table["sensor"].astype(str)
    assert len(stamps) == sum(len(columns["stamp"]) for columns in written.values())
    assert (table["time"] == table["stamp"]).all() and not table["flags"].any()
    ids = np.zeros(len(stamps), int)
    for number, (name, columns) in enumerate(written.items()):
        own = names == name
        ids[own] = number
        assert np.array_equal(stamps[own], columns["stamp"]), name
        for channel in set(table) - {"sensor", "stamp", "time", "flags"}:
            values = table[channel][own]
            assert (masked.getmaskarray(values) == (channel not in columns)).all(), (name, channel)
            if channel in columns:
                wanted = columns[channel].astype(values.dtype)
                assert np.array_equal(masked.getdata(values), wanted), (name, channel)
    if order == "time":
        assert np.array_equal(np.lexsort((ids, stamps)), np.arange(len(stamps)))


def joined(chunks: list[Any]) -> dict[str, Any]:
    return {name: (np.concatenate if name in ("sensor", "stamp", "time") else masked.concatenate)(
        [chunk[name] for chunk in chunks]) for name in chunks[0].columns}


def test_every_way_has_every_record(trio: Cluster, written: Written) -> None:
    store = ff.connect(trio.file, warn=False)
    for order in ("time", "stored"):
        check(store.range(*SPAN, dataset="d", order=order).to_numpy(), written, order)
        with_w = {name: columns for name, columns in written.items() if "w" in columns}
        check(store.range(*SPAN, dataset="d", channels="w", order=order).to_numpy(), with_w, order)
        check(store.range(*SPAN, dataset="d", sensors="uneven", order=order).to_numpy(),
              {"uneven": written["uneven"]}, order)
    frame = store.range(*SPAN, dataset="d", order="stored").to_pandas()
    assert frame["sensor"].dtype == "category" and len(frame) > 500_000
    with pytest.raises(ff.Invalid, match="order"):
        store.range(*SPAN, dataset="d", order="sensor")

    t0, t1 = (f"@{each}" for each in SPAN)
    options: dict[str, Any] = {"dataset": "d", "sensors": "s*", "order": "stored", "format": "csv"}
    site = Site(trio)
    printed = trio("range", t0, t1, *(f"--{key}={each}" for key, each in options.items())).stdout
    for text in (printed, site.get("range", t0=t0, t1=t1, **options)):
        rows = list(csv.DictReader(io.StringIO(text if isinstance(text, str) else text.decode())))
        for name, channel in (("scaled", "w"), ("slow", "v")):
            values = [float(row[channel]) for row in rows if row["sensor"] == name]
            assert values == written[name][channel].tolist()
    assert "order" in trio("range", t0, t1, "--order", "sensor", expect=2).stderr
    assert site.request(f"/v1/range?t0={t0}&t1={t1}&order=sensor")[0] == 400

    # A replica that dies in the middle, and another whose blocks are damaged, only cost time.
    for block in trio.data_dir(1).glob("group-*/history/*"):
        with block.open("r+b") as file:
            file.seek(block.stat().st_size // 2)
            file.write(b"spoilt")
    chunks: list[Any] = []

    def take(chunk: Any) -> None:
        if not chunks:
            trio.kill(0)
        chunks.append(chunk)

    store.range(*SPAN, dataset="d", wait="30s").for_each_chunk(take, rows=50_000)
    assert max(map(len, chunks)) <= 100_000
    check(joined(chunks), written, "time")


def test_a_sensor_and_a_flag_first_appear_near_the_end(trio: Cluster) -> None:
    """Until then those columns take no memory."""
    count = 1_500_000
    time = START + np.arange(1, count + 1) * MS
    trio("dataset", "create", "d", "--archive")
    store = ff.connect(trio.file, warn=False)
    with store.writer(dataset="d") as writer:
        writer.declare("a", {"v": "float64"})
        writer.append_many("a", {"v": np.arange(count) * 0.5}, time=time)
    odd = record("b", -1.5, time=f"@{time[-2] + 1}", flags=["trigger"])
    assert write(trio, odd, args=("--dataset", "d"))[0]["status"] == "saved"
    trio("dataset", "finish", "d")
    for order in ("time", "stored"):
        span = store.range(START, int(time[-1]), dataset="d", order=order)
        chunks: list[Any] = []
        span.for_each_chunk(chunks.append)
        frame = span.to_pandas()
        for table in (span.to_numpy(), joined(chunks), frame):
            is_b = np.asarray(table["sensor"]) == "b"
            assert np.asarray(table["v"])[is_b].tolist() == [-1.5]
            assert np.array_equal(np.asarray(table["flags"]) != 0, is_b)
            assert np.array_equal(np.asarray(table["time"].astype("int64"))[~is_b], time)
        frame.loc[0, "stamp"] = frame["stamp"][1]
        assert frame["time"][0] != frame["stamp"][0]
