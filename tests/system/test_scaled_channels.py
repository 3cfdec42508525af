"""A channel that is stored as a device's counts is read in its unit."""

import json
from typing import Any

import numpy as np
import pytest
from harness import Cluster
from python_package import freezeframe as ff
from served import Site
from usage import import_text, picture, rows, write

AMPS = [0.009, -2147483.648, 350.997, 2147483.647]
DEGREES = [-40, 21.5, 22, -39.5]


@pytest.fixture
def filled(trio: Cluster) -> Cluster:
    trio("sensors", "mu", "--add", "ia:int32*0.001,oil:int16*-0.5-40,taps:int16")
    answers = write(trio, *({"sensor": "mu", "values": {"ia": amps, "oil": oil, "taps": -7}}
                            for amps, oil in zip(AMPS, DEGREES)))
    assert [each["status"] for each in answers] == ["saved"] * 4
    return trio


def column(cluster: Cluster, name: str, *args: object) -> list[Any]:
    return [each["values"][name] for each in rows(cluster, "range", "@1", "now", *args)]


def test_every_read_gives_units_or_counts(filled: Cluster) -> None:
    assert column(filled, "ia") == AMPS
    assert column(filled, "oil", "--channels", "oil") == DEGREES
    assert column(filled, "ia", "--counts") == [9, -2**31, 350997, 2**31 - 1]
    assert picture(filled, "now")[0]["values"] == {"ia": AMPS[-1], "oil": -39.5, "taps": -7}
    site = Site(filled)
    [record] = json.loads(site.get("at", t="now", counts="true", wait="60s"))["records"]
    assert record["values"] == {"ia": 2**31 - 1, "oil": -1, "taps": -7}
    oil = json.loads(site.get("sensors"))["sensors"][0]["channels"][1]
    assert (oil["type"], oil["scale"], oil["offset"]) == ("int16", -0.5, -40)
    for args, expected in (("", (-40, -9, 22)), ("--counts", (-124, -62, 0))):
        [cell] = rows(filled, "summary", "@1", "now", "--channels", "oil", *args.split())
        assert (cell["min"], cell["mean"], cell["max"]) == expected


def test_a_condition_is_exact_in_either(filled: Cluster) -> None:
    def events(*args: str) -> list[tuple[float, bool]]:
        return [(each["value"], each["begins"])
                for each in rows(filled, "events", "@1", "now", "--where", *args)]

    assert events("ia > 0.009") == [(350.997, True)]
    assert events("ia >= 0.009") == [(0.009, True), (AMPS[1], False), (350.997, True)]
    assert events("oil > 21.5") == [(22, True), (-39.5, False)]
    assert events("ia > 1e9") == events("ia < -1e9") == []
    assert events("ia < 1e9") == [(0.009, True)]
    assert events("oil < -123", "--counts") == [(-124, True), (-1, False)]


def test_what_no_count_stands_for_is_refused(filled: Cluster) -> None:
    for amps in (0.0005, 2147483.648, None, "NaN"):
        [answer] = write(filled, {"sensor": "mu", "values": {"ia": amps, "oil": 0, "taps": 0}})
        assert answer["status"] == "invalid", amps
    for channel in ("x:float32*2", "x:int16*0", "x:int16*1e308", "x:int16*2x"):
        assert "scale" in filled("sensors", "new", "--add", channel, expect=None).stderr


def test_a_printed_range_is_known_again_by_an_amendment(filled: Cluster) -> None:
    text = filled("range", "@1", "now", "--format", "csv", "--wait", "60s").stdout
    report = json.loads(import_text(filled, "mu.csv", text, "--amend", "live", "--json").stdout)
    assert report["already_saved"] == len(AMPS)


def test_python_writes_counts_and_reads_either(trio: Cluster) -> None:
    store = ff.connect(trio.file)
    with store.writer() as writer:
        writer.declare("mu", {"va": "int32", "n": "int32"}, units={"va": "V"}, scales={"va": 0.01})
        writer.append_many("mu", {"va": np.array([20504599, -803]), "n": 1})
    assert [each.type for each in store.sensors()[0].channels] == ["float64", "int64"]
    for counts, expected in ((False, [205045.99, -8.03]), (True, [20504599, -803])):
        table = store.range("@1", "now", wait="60s", counts=counts).to_pandas()
        assert list(table["va"]) == expected
