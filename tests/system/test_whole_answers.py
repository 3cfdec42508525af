"""No interface drops a part of an answer, or an argument, without saying so."""

import os
import threading
from pathlib import Path

import numpy as np
import pytest
from harness import Cluster, eventually
from python_package import freezeframe
from served import Site
from usage import EXPIRED, SECOND, digests, import_text, nanos, save

START = 1_700_000_000 * SECOND


def test_pages_with_no_late_view_refuse_a_revision(trio: Cluster) -> None:
    site = Site(trio)
    site.get("late", 400, revision="now")
    site.get("gaps", 400, t0="@1", t1="stable", derive="w = 2 * v")


def test_a_record_that_is_cut_at_the_start_is_noticed(trio: Cluster) -> None:
    import_text(trio, "relay.csv", "time,v\n1700000000,1\n1700000001,2\n", "--dataset", "event")
    site, store = Site(trio), freezeframe.connect(trio.file)
    for start, cut in (START, ["relay"]), (START - 1, list[str]()):
        headers = site.headers("range", dataset="event", t0=f"@{start}", t1=f"@{START + SECOND}")
        assert headers["Freezeframe-Sensors-Cut-At-Start"] == str(len(cut))
        assert store.range(start, START + SECOND, dataset="event").sensors_cut_at_start == cut
        assert store.summary(start, START + SECOND, dataset="event").sensors_cut_at_start == cut


def test_each_span_of_an_extent_can_be_read(trio: Cluster) -> None:
    first = nanos(save(trio, "relay", 1))
    trio("hold", "add", f"@{first - 1}", f"@{first}", "--why", "a trip")
    gone = save(trio, "relay", 2)
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, gone) == [EXPIRED] * 3)
    trio("dataset", "set", "live", "--retention", "1h")
    trio("at", save(trio, "relay", 3), "--wait", "60s")
    spans = [line.split()[1:] for line in trio("extent").stdout.splitlines()[3:]]
    rows = [row for span in spans
            for row in trio("range", *span, "--format", "csv").stdout.splitlines()[1:]]
    assert [rows[0][-1], rows[-1][-1]] == ["1", "3"]
    store = freezeframe.connect(trio.file)
    assert sum(len(store.range(*span).load()) for span in store.extent().spans) == len(rows)


def test_stray_spaces_make_no_second_sensor(trio: Cluster) -> None:
    save(trio, "relay", 1)
    line = '{"sensor": "relay ", "values": {"v": 2}}'
    assert "stray spaces" in trio("write", input=line, expect=9).stdout


def test_python_refuses_text_with_a_nul(trio: Cluster) -> None:
    with freezeframe.connect(trio.file).writer() as writer:
        writer.declare("relay", {"note": "U16"})
        for text in "A\0TRIP", "A\0":
            with pytest.raises(freezeframe.Invalid, match="NUL"):
                writer.append("relay", {"note": text})
        for texts in np.array(["A", "B\0"], object), np.array(["A", "A\0TRIP"]):
            with pytest.raises(freezeframe.Invalid, match="NUL"):
                writer.append_many("relay", {"note": texts})


@pytest.mark.parametrize("order", [1, -1])
def test_no_two_columns_have_one_heading(trio: Cluster, order: int) -> None:
    store = freezeframe.connect(trio.file)
    with store.writer() as writer:
        for n, (name, unit) in [*enumerate([("VA", "V"), ("VA", "kV"), ("VA [kV]", "")])][::order]:
            writer.declare(f"s{n}", {name: "float64"}, units={name: unit})
            writer.append(f"s{n}", {name: n})
    table = store.at("now", wait="60s").to_pandas()
    headings = ["VA [V]", "VA [kV]", "values.VA [kV]"]
    assert [table[each].max() for each in headings] == [0, 1, 2]
    printed = trio("at", "now", "--wait", "60s", "--format", "csv").stdout.splitlines()[0]
    assert set(headings) <= set(printed.split(","))


def test_a_forked_child_gets_a_notice_that_its_parent_was_seeking(trio: Cluster,
                                                                  tmp_path: Path) -> None:
    at = save(trio, "relay", 1)
    store = freezeframe.connect(trio.file)
    mine, theirs = (store.at(at, wait="60s") for _ in range(2))
    seeking, done = threading.Event(), threading.Event()

    class Slow:
        def __iter__(self) -> "Slow":
            seeking.set()
            done.wait()
            return iter(mine._read)  # type: ignore[return-value]

    vars(theirs)["_read"] = Slow()
    thread = threading.Thread(target=lambda: theirs.sensors_in_doubt)
    thread.start()
    seeking.wait()
    if (child := os.fork()) == 0:
        try:
            (tmp_path / "found").write_text(str(mine.sensors_in_doubt))
        finally:
            os._exit(0)
    done.set()
    thread.join()
    try:
        eventually((tmp_path / "found").exists)
    finally:
        os.kill(child, 9)
        os.waitpid(child, 0)
