"""A file's row is never shown beside, or in place of, the sensor's own record of its time."""

import time

import pytest
from harness import Cluster, eventually
from known_bugs import known_bug
from pmu import RATE
from scripted_pmu import Counting
from site_gateway import Gateway, final_records
from usage import (MS, SECOND, import_text, nanos, now, picture, place, record, records_stored,
                   rows, save, write)


@pytest.mark.parametrize("moved", [False, pytest.param(True, marks=known_bug(
    "a file's row stays beside the late record of a sensor that has moved"))])
def test_a_backlog_takes_the_place_of_the_rows_that_filled_its_gap(cluster: Cluster,
                                                                   moved: bool) -> None:
    place(cluster, "relay", 0)
    save(cluster, "relay", 0)
    if moved:
        cluster("sensors", "relay", "--move-to", 1)
        save(cluster, "relay", 0)
    first = time.time_ns() // MS * MS + MS
    times = [first + n * 20 * MS for n in range(10)]
    cluster("at", f"@{first + SECOND}", "--wait", "60s")
    import_text(cluster, "relay.csv", "time,v\n" + "".join(f"{t},1\n" for t in times),
                "--amend", "live")
    span = (f"@{first - MS}", f"@{times[-1] + MS}", "--with-late")
    revision = rows(cluster, "at", span[1], "--with-late")[0]["revision"]

    backlog = [record("relay", 2, time=f"@{t - 333}") for t in times[3:]]
    assert {answer["status"] for answer in write(cluster, *backlog)} == {"late"}
    assert [row["values"]["v"] for row in rows(cluster, "range", *span)] == [1] * 3 + [2] * 7
    assert picture(cluster, span[1], "--with-late")[0]["values"]["v"] == 2
    before = rows(cluster, "range", *span, "--revision", revision)
    assert [row["values"]["v"] for row in before] == [1] * 10


def test_no_row_is_added_for_a_record_that_was_corrected_by_more_than_the_skew(
        trio: Cluster) -> None:
    with Counting() as device:
        device.ahead = -2 * RATE
        gateway = Gateway(trio, f'correction_max = "5s"\n'
                                f'devices = [{{address = "{device.address}", clock = "tracked"}}]')
        eventually(lambda: records_stored(trio) > 3 * RATE)
        gateway.stop()
    times = [row["time"] for row in final_records(trio)]
    trio("at", now(3), "--wait", "60s")
    for some in times[:10], times:
        table = "time,VA.mag,VA.angle,frequency,rocof\n" + "".join(f"{t},-1,0,50,0\n" for t in some)
        assert "Added 0 rows" in import_text(trio, "North.csv", table, "--amend", "live").stdout


def test_a_clock_that_is_far_behind_does_not_make_an_amendment_wait(trio: Cluster) -> None:
    with Counting() as device:
        device.ahead = -600 * RATE
        Gateway(trio, f'correction_max = "1h"\n'
                      f'devices = [{{address = "{device.address}", clock = "tracked"}}]')
        eventually(lambda: records_stored(trio) > RATE)
        table = f"time,VA.mag,VA.angle,frequency,rocof\n{nanos(now(-3))},-1,0,50,0\n"
        assert "Added 1 rows" in import_text(trio, "North.csv", table, "--amend", "live").stdout
