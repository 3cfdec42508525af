"""An amendment never takes what expiry hides for a gap."""

import time
from collections.abc import Iterable
from typing import Any

from harness import Cluster, eventually
from pmu import RATE
from python_package import freezeframe as ff
from scripted_pmu import Counting
from site_gateway import Gateway, final_records
from usage import (EXPIRED, HOLD_LEAD, HOLD_TRAIL, MS, SECOND, digests, import_text, nanos, now,
                   picture, records_stored, rows, save)

STEP = 20 * MS


def hold_and_expire(cluster: Cluster, start: int, end: int) -> None:
    """Just that span is kept."""
    cluster("hold", "add", f"@{start + HOLD_LEAD}", f"@{end - HOLD_TRAIL}", "--why", "a fault")
    cluster("dataset", "set", "live", "--lateness", "2ms", "--retention", "2s", "--yes")
    past = f"@{time.time_ns() + 200 * MS}"
    eventually(lambda: digests(cluster, past) == [EXPIRED] * 3)


def table(times: Iterable[int]) -> str:
    return "time,v\n" + "".join(f"{at},-1\n" for at in times)


def amend(cluster: Cluster, sensor: str, text: str, *args: object) -> tuple[int, int, int]:
    """How many rows were added, were there already, and may have been."""
    (file := cluster.dir / f"{sensor}.csv").write_text(text)
    report: Any = cluster.json("import", file, "--amend", "live", "--json", *args)
    there, unseen = report["already_saved"], report.get("left_out", 0)
    return report["rows"] - there - unseen, there, unseen


def test_a_file_fills_only_the_gaps_of_a_held_span(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "5s")
    with ff.connect(trio.file).writer() as writer:
        assert writer.append("start", {"v": 0}, time=time.time_ns()).status == "saved"
        start = time.time_ns() + 5 * STEP
        times = range(start - 2 * STEP, start + 53 * STEP, STEP)
        held, end = times[2:53], times[52]
        time.sleep(1.3)
        for seq, at in enumerate((held[45], held[10]), 1):
            save(trio, "lifted", 0, seq=seq, time=f"@{at}")
        gaps = [*held[1:3], *held[-3:]]
        for sensor, own in ("start", times), ("end", times), ("gaps", set(times) - set(gaps)):
            for at in sorted(own):
                assert writer.append(sensor, {"v": 230}, time=at).status == "saved"
        assert writer.append("silent", {"v": 230}, time=times[0]).status == "saved"
    hold_and_expire(trio, start, end)

    assert amend(trio, "start", table(held[:20])) == (0, 20, 0)
    assert amend(trio, "end", table(held[-20:])) == (0, 20, 0)
    assert amend(trio, "gaps", table(held)) == (5, 46, 0)
    assert amend(trio, "silent", table(held)) == (51, 0, 0)
    assert amend(trio, "silent", table(held)) == (0, 51, 0)
    assert amend(trio, "lifted", table([held[10]])) == (0, 1, 0)
    shown = rows(trio, "range", f"@{start}", f"@{end}", "--sensors", "gaps", "--with-late")
    assert [nanos(row["time"]) for row in shown if row["values"]["v"] == -1] == gaps

    for outside in times[:10], times[-10:]:
        refusal = import_text(trio, "new.csv", table(outside), "--amend", "live", expect=4)
        assert "past the retention" in refusal.stderr
    assert "new" not in trio("sensors").stdout


def test_no_row_is_added_whose_corrected_record_has_expired(trio: Cluster) -> None:
    with Counting() as device:
        device.ahead = -RATE
        gateway = Gateway(trio, f'correction_max = "5s"\n'
                                f'devices = [{{address = "{device.address}", clock = "tracked"}}]')
        eventually(lambda: records_stored(trio) > 4 * RATE)
        gateway.stop()
    picture(trio, now())
    records = [row for row in final_records(trio) if "corrected" in row["flags"]]
    start, end = nanos(records[0]["stamp"]), nanos(records[-RATE]["stamp"])
    assert end - start > SECOND
    hold_and_expire(trio, start, end)

    times = [at for row in records if start <= (at := nanos(row["time"])) <= end]
    text = "time,VA.mag,VA.angle,frequency,rocof\n" + "".join(f"{at},-1,0,50,0\n" for at in times)
    added, there, unseen = amend(trio, "North", text, "--same-units")
    assert added == 0 and there > 0 and unseen > 0
