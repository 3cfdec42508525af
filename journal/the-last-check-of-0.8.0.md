# The last check of 0.8.0

**The audit** kept every promise in four fresh seeds, at a fiftieth of a second between records: 2116401 (`--upgrade-from` 0.7.0), 2116502 (`--triggers --classes`), 2116603 (`--tier --rollups`) and 2116704 (`--power-loss --classes`). The short form of 170657199 passed three times of three. A fifth seed, 2116805, with all those options but the upgrade, was cut off after 12 minutes, past the end of its load, and has no verdict.

**An independent load and checker** passed in three runs of four. In the fourth, `gaps` of a stable span gained a row: a record from before its sensor's first went to the late log. The manual states that rule, but it is an exception to "the same bytes". It is not mended: without the row, a device whose frames are all late would show no gap. `test_open_gaps.py` shows it.

**The 118 scripts of known bugs.** 116 are right. A record within the lateness can still be `late`. The script of a false gap under a hold of 0.6.0 proves nothing, since `gaps` now refuses that span. The one of dense chains passes at its edge: see [two backlogs](bugs/two-backlogs-wait-for-reminders.md).

**The round's cost** does not show in `freezeframe bench scenarios/real-fleet.toml --groups 55 --seconds 10`, run in turn on a quiet machine of 32 cores. The first run of 0.7.0 had to wait for its host. That load has no Sampled Values, triggers, tier or rollups, whose fixes were not timed.

| Release | CPU, ns a record | Answer lag at p99, ms |
|---|---|---|
| 0.7.0 (a044a369) | 1,367, 1,239, 1,203 | 37.5, 11.3, 11.0 |
| 0.8.0 (971fb5c8) | 1,187, 1,199, 1,206 | 10.8, 10.7, 12.5 |
