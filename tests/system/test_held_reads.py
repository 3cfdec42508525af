"""Every read of exactly a held span gives the same once all around it has expired."""

import json
import time
from pathlib import Path

import numpy as np
from harness import PATIENCE_S, Cluster, eventually
from python_package import freezeframe as ff
from usage import MS, SECOND, rows


def test_a_hold_keeps_what_its_reads_need(trio: Cluster, tmp_path: Path) -> None:
    # So that no record is late on a busy machine.
    trio("dataset", "set", "live", "--max-skew", "1m", "--lateness", "1m")
    slow_mean = "mean(Ia, 2) > 0.5"
    trio("trigger", "add", "offset", "--where", slow_mean, "--before", "100ms", "--after", "100ms")
    store = ff.connect(trio.file, warn=False)
    with store.writer() as writer:
        writer.declare("bay", {"Ia": "float32"}, rate=1000)
        writer.declare("rounds up", {"n": "float32"}, rate=50)
        writer.declare("meter", {"kv": "float32"}, rate=1)
        start = (time.time_ns() // SECOND + 1) * SECOND
        samples = np.arange(5000)
        writer.append_many("bay", {"Ia": (np.sin(samples * np.pi / 10) + (samples > 3500)
                                          ).astype("f4")}, time=start + samples * MS)
        writer.append_many("rounds up", {"n": np.arange(250, dtype="f4")},
                           time=start + np.arange(250) * 20 * MS + 600_000)
        writer.append_many("meter", {"kv": np.arange(5, dtype="f4")},
                           time=start + np.arange(5) * SECOND)
    trio("dataset", "set", "live", "--lateness", "2ms")
    span = f"@{start + 700 * MS}", f"@{start + 1200 * MS}"
    added = trio.json("hold", "add", *span, "--why", "by hand", "--json")
    [fired] = eventually(lambda: trio.json("trigger", "list", "--json")["triggers"][0]["holds"])
    assert trio.json("hold", "list", "--json")["holds"][0] == added
    by_hand, by_trigger = (added["from"], added["to"]), (fired["from"], fired["to"])
    derive = "--derive", "I = rms(Ia, 50)", "--derive", 'scaled = Ia * of("meter", kv)'
    reads = [("range", *by_hand, "--rate", 50), ("range", *by_hand, *derive),
             ("at", by_hand[0], "--sensors", "bay", *derive),
             ("events", *by_hand, "--where", "rms(Ia, 50) > 0.5"),
             ("events", *by_trigger, "--where", slow_mean)]
    before = [rows(trio, *read) for read in reads]
    assert before[0][-1]["rounds up"] == 60 and len(before[-1]) == 1
    assert "NaN" not in json.dumps(before[1])
    trio("export", *by_hand, *derive, "--bundle", tmp_path / "evidence")

    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    eventually(lambda: all(trio("at", f"@{start + 4500 * MS}", "--replica", replica, expect=None
                                ).returncode == 4 for replica in range(3)), 2 * PATIENCE_S)
    assert [rows(trio, *read) for read in reads] == before
    assert trio.json("verify", "--bundle", tmp_path / "evidence", "--json")["store_checked"]
