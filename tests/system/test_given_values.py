"""What a client is given is stored as it is, or refused: by `append_many`, and in a round trip."""

import itertools
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from usage import record, verdict

LONG = "60s"
SPAN = ("2021-04-03T00:00:00Z", "2021-04-04T00:00:00Z")
TIMES = pd.to_datetime(["2021-04-03T08:30:15Z", "2021-04-03T08:30:16Z"])


def is_taken(append: Any, sensor: str, value: Any) -> bool:
    try:
        append(sensor, {"x": value})
    except ff.Invalid:
        return False
    return True


@pytest.mark.filterwarnings("ignore:.*converting a masked element")
@pytest.mark.parametrize("kind", ["float32", "float64", "int64", "uint16", "bool", "U4", "V2"])
def test_each_item_of_a_list_is_taken_as_append_takes_it(cluster: Cluster, kind: str) -> None:
    values: list[Any] = [
        1, True, -1, 2**24 + 1, 2**53 + 1, 2**63, 2**64, 0.1, 2.0, np.float32(0.1), np.uint64(3),
        "a", "Süd", "Süden", b"ab", b"a\0", b"a", b"", None, np.ma.masked]
    store = ff.connect(cluster.file)
    with store.writer() as writer:
        writer.declare(["trial", "one", "many"], {"x": kind})
        for pair in itertools.product(values, repeat=2):
            fits = all(is_taken(writer.append, "trial", value) for value in pair)
            objects = np.empty(2, object)
            objects[0], objects[1] = pair
            for column in (list(pair), objects):
                assert is_taken(writer.append_many, "many", column) == fits, column
                for value in pair if fits else ():
                    writer.append("one", {"x": value})
    one, many = (store.range(0, "now", sensors=name, wait=LONG).load()["x"].tolist()
                 for name in ("one", "many"))
    assert len(one) > 1 and one == many


def test_times_with_no_zone_are_in_the_stores_however_they_come(cluster: Cluster) -> None:
    cluster("dataset", "create", "past", "--archive")
    store = ff.connect(cluster.file, tz="America/New_York")
    wall = TIMES.tz_convert("America/New_York").tz_localize(None)
    forms = {
        "index": wall, "series": pd.Series(wall, [7, 8]), "array": wall.array, "list": list(wall),
        "categories": pd.Categorical(wall), "text": list(map(str, wall)),
        "zoned": pd.Series(TIMES.tz_convert("Asia/Tokyo")), "zoned array": TIMES.array,
        "zoned categories": pd.Categorical(TIMES), "numpy": TIMES.values,
        "numpy list": list(TIMES.values), "numbers": pd.Series(TIMES.values.view("i8")),
    }
    with store.writer(dataset="past") as writer:
        for name, times in forms.items():
            writer.append_many(name, {"x": [1.0, 2.0]}, time=times)
        with pytest.raises(ff.Invalid, match="masked"):
            masked = np.ma.array(TIMES.values, mask=[0, 1])  # type: ignore[no-untyped-call]
            writer.append_many("numpy", {"x": [1.0, 2.0]}, time=masked)
    cluster("dataset", "finish", "past")
    frame = store.range(*SPAN, dataset="past", wait=LONG).to_pandas()
    assert {name: list(rows["time"]) for name, rows in frame.groupby("sensor")} == dict.fromkeys(
        forms, list(TIMES))


def test_whole_categories_beside_a_gap_are_not_rounded(cluster: Cluster) -> None:
    store = ff.connect(cluster.file)
    frame = pd.DataFrame({"time": TIMES, "v": pd.Categorical([2**53 + 1, None])})
    with pytest.raises(ff.Invalid, match="exactly"):
        store.import_table(frame, dataset="a")
    store.import_table(frame.assign(v=pd.Categorical([None, 7])), dataset="a")
    assert repr(store.range(*SPAN, dataset="a", wait=LONG).load()["v"].tolist()) == "[nan, 7.0]"


def channels_in(cluster: Cluster, dataset: str) -> dict[str, Any]:
    sensors = cluster.json("sensors", "--dataset", dataset, "--json")["sensors"]
    return {sensor["name"]: sensor["channels"] for sensor in sensors}


@pytest.mark.parametrize("elsewhere", [False, True])
def test_a_channel_that_is_all_nan_comes_back_from_pandas(
    make_cluster: Any, tmp_path: Path, elsewhere: bool
) -> None:
    cluster = make_cluster(groups=1)
    for name, text in (("a", "v [kV],w\n{},1,2"), ("b", "v [kV],w\n{},NaN,3"), ("c", "w\n{},4")):
        (tmp_path / f"{name}.csv").write_text(f"time,{text.format('2021-04-03T08:30:15Z')}\n")
    cluster("import", *sorted(tmp_path.glob("*.csv")), "--dataset", "first")
    first = channels_in(cluster, "first")
    assert [len(first[name]) for name in "abc"] == [2, 2, 1]
    frame = ff.connect(cluster.file).range(*SPAN, dataset="first", wait=LONG).to_pandas()
    target = make_cluster(groups=1) if elsewhere else cluster
    ff.connect(target.file).import_table(frame, dataset="second")
    assert channels_in(target, "second") == first
    stored = [ff.connect(each.file).at(SPAN[1], sensors="b", dataset=name, wait=LONG)["v [kV]"]
              for each, name in ((cluster, "first"), (target, "second"))]
    assert stored[0].tobytes() == stored[1].tobytes()

    # With only the sensor whose values are NaN, and the one that lacks the channel.
    parts = pd.concat([frame[frame.sensor == "c"], frame[frame.sensor == "b"]])
    ff.connect(target.file).import_table(parts, dataset="third")
    assert channels_in(target, "third") == {name: first[name] for name in "bc"}


@pytest.mark.parametrize("text", [
    " a", "a ", "\ta", "a\u00a0", " a, ", " =a", "'=a", "''-1", "' @a", "'a", "'", "-'"])
def test_names_and_text_come_back_from_csv(cluster: Cluster, tmp_path: Path, text: str) -> None:
    store = ff.connect(cluster.file)
    store.import_table(pd.DataFrame({"time": TIMES, "sensor": [text, "a"], "a": [1.0, 2.0],
                                     text: ["a", text]}), dataset="first")
    printed = cluster("range", *SPAN, "--dataset", "first", "--format", "csv", "--wait", LONG)
    (tmp_path / "table.csv").write_text(printed.stdout)
    cluster("import", tmp_path / "table.csv", "--dataset", "second")
    first, second = (store.range(*SPAN, dataset=name, wait=LONG).to_pandas().to_dict("list")
                     for name in ("first", "second"))
    assert first[text] == ["a", text] and second == first


def test_a_list_of_plain_numbers_makes_the_same_channel_as_one(cluster: Cluster) -> None:
    with ff.connect(cluster.file).writer() as writer:
        writer.append("one", {"v": 1})
        writer.append_many("many", {"v": [1, 2]})
    channels = channels_in(cluster, "live")
    assert channels["many"] == channels["one"]


def test_a_leap_second_on_an_ordinary_day_is_invalid(cluster: Cluster) -> None:
    cluster("dataset", "create", "event", "--archive")
    line = record("relay", time="2020-03-03T10:00:20Z", flags=["leap_second"])
    assert verdict(cluster, line, "--dataset", "event") == "invalid"
