# A gap held saved records

**How it showed.** Three audits broke D15, each near a pause of every node. The audit found the first, and the independent promise check the other two.

| Audit | What it saw |
|---|---|
| `--seed 625410 --seconds 60` | Records over 0.6 s into a gap. Their script had been killed. |
| `--seed 6107448 --power-loss --clocks-apart` | A stored record with no verdict, 687 ms into a gap. |
| `--seed 6107446` | A gap of 3.3 s with 580 saved records, up to 2.8 s into it. The script was paused for 0.455 s, and one group's disks were full. |

The last two also had `--period 0.025 --seconds 0 --without start_group_with_one_wrong_time`.

**Cause.** A group keeps a silence from the last seal of the stream that it closed, and `gaps` printed that. But records run ahead of the seal: by the `lateness`
always, and by any amount while something holds the seal back, as after an outage. So it needs no fault but a kill: with a lateness of 4 s, the last 4 s of records were in the gap. The audit
had granted 0.6 s for this, which hid all but the longest.

**Fix.** The reader begins each sensor's gap at its last record within the silence, from a picture at the silence's end (`src/client/silences.cpp`). So silences that earlier releases stored give true gaps too,
and so do the notices and exports. A silence may go on past the span, and have records there, even above the frontier. A node therefore adds the last record of each sensor that is still absent, and the reader waits for it
and asks again, since the silence may have ended beneath it meanwhile. The audit now allows no record in a gap.

| Not taken | Why |
|---|---|
| Store the stream's greatest stamp in place of its seal | Stored silences stay wrong, and a sensor that lags the others loses its true gap. |
| Cut the gap at each record | It needs no look ahead, but lists hundreds of gaps while the gateway was writing. |
| Look only within the span | A span that ends amid the last records would still list one, and `at` would give a false notice. |

**Tests.** `tests/system/test_silences.py`.

**Cost.** A picture for each silence, and a round trip if one passes the span's end. `gaps` and `export` can wait `lateness` longer just after a kill, or be refused if the frontier stalls
beneath the last records; a notice then says that it was not checked. A bundle that differs is read twice, since one of an earlier release has the earlier gaps. Those releases call a new bundle with such a gap a mismatch.

**What is left.** A node of an earlier release does not tell of records past the span. And if a hold ends amid a silence's last records, and the rest expire, the gap begins at the last that is kept.
