"""Imports of tables that have a row for each channel or point."""

import time

import pandas as pd
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from usage import MS, SECOND, import_text, picture, save

SPAN = "2024-01-01T00:00:00Z", "2024-01-01T00:00:02Z"
WIDE = "time,v,f\n,kV,Hz\n2024-01-01T00:00:01Z,230,50\n2024-01-01T00:00:02Z,231,49.5\n"


def test_a_long_answer_comes_back_with_each_quantity(trio: Cluster) -> None:
    import_text(trio, "bus.csv", WIDE, "--dataset", "first")
    long = trio("range", *SPAN, "--dataset", "first", "--long", "--format", "csv").stdout
    import_text(trio, "long.csv", long, "--dataset", "by-file")
    store = ff.connect(trio.file, warn=False)
    store.import_table(store.range(*SPAN, dataset="first", long=True).to_pandas(),
                       dataset="by-table")
    for dataset in "by-file", "by-table":
        assert {each["sensor"]: each["values"] for each in picture(
            trio, SPAN[1], "--dataset", dataset)} == {
                "bus/v": {"value": 231}, "bus/f": {"value": 49.5}}
        assert {str(each): each.units["value"] for each in store.sensors(dataset=dataset)} == {
            "bus/v": "kV", "bus/f": "Hz"}


def test_a_frame_of_points_that_share_no_times_is_refused(trio: Cluster) -> None:
    frame = pd.DataFrame({"time": pd.date_range(SPAN[0], periods=4, freq="s"),
                          "point": ["kv", "hz"] * 2, "value": [230, 50, 231, 49.5]})
    store = ff.connect(trio.file, warn=False)
    with pytest.raises(ff.Invalid, match="sensor='point'"):
        store.import_table(frame, dataset="points")
    assert store.import_table(frame, dataset="points", sensor="point") == 4


def test_an_amendments_new_point_is_in_the_class_of_its_series(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "scada", "--lateness", "50ms")
    trio("write", "--format", "line", "--class", "scada", input="bus,bay=2 kv=230\n")
    save(trio, "relay")
    at = time.time_ns() // MS * MS
    trio("at", f"@{at + SECOND}", "--wait", "60s")
    import_text(trio, "gap.csv",
                f'time,point,value\n{at},"bus,bay=2/mw",12\n{at},"bus,bay=3/kv",1\n',
                "--amend", "live")
    listed = trio("sensors", "--class", "scada").stdout
    assert "bus,bay=2/mw" in listed and "bus,bay=3/kv" in listed
