# A gateway could not start after a loss of power

**How it showed.** Everything was killed, and after 5 s the gateway and two of three racks were started. `gateway` did not become ready until an operator acted.

**Causes.** There were four, of one kind: something that the cluster had to do came before the gateway's own work.

| Cause | Now |
|---|---|
| Its copy of the catalogue was used only if it was under 3 s old, or the spool held records. A clean stop removed it. | The copy always stays, and `gateway` goes by it at any age. |
| Raising `lateness` came before taking on known sensors, and `ready` waited for it. With a silent directory that is for ever. | Known sensors come first, and `ready` does not wait for a silent directory. |
| A copy of a dropped dataset made it exit once the directory answered. | It closes that gateway and opens another. Frames wait on their routes meanwhile. |
| A dataset that was gone, or a lost directory, made it exit at once. | It waits, if any run has had that dataset. |

The second cause was not foreseen. The new test found it in one run of three, when a busy machine made the device seem slower than before.

**What it broke.** A wrong clock had made the copy seem old, which by luck kept frames on their routes until the clock was right. With any copy in use, they were judged by the wrong clock,
and two tests of `test_future.py` failed. A loss of power is just when clocks are wrong. So while every locked device disagrees with the clock and the spool is empty, the frames still wait on disk.

**Not taken.** Waiting for any dataset that is missing: a mistyped name would then record nothing, with only a log line to say so.
Going on after a drop that the running gateway sees: a drop is an operator's word, and the exit is documented. Its next start waits.
An old copy for `Gateway::open`: a program knows its sensors by name, and a name may have passed to another sensor.

**A spool that is removed whole.** A run that never reached the cluster leaves no trace outside its spool, so its loss cannot be told from a first start.
Every start with no spool therefore logs the instant from which it vouches. Reporting a lost span at each such start would be a false alarm for every new
gateway, so that takes evidence: a note of an earlier run, a copy of the catalogue with no folder of records, or sensors that bear this gateway's tag.

**Cost.** A file of the catalogue's size stays in the spool, and one more for each dataset that was dropped under it. Frames that are spooled by a copy of a
dropped dataset are stranded, and need an import. A slot that moves to a new machine reports a lost span once, which is true: its old spool is elsewhere.

**Tests.** `tests/system/test_gateway_starts.py`.

**Since then.** The wait for a clock that disagrees with every device is gone again: [a record is now judged by its stored arrival](../judging-an-arrival-once.md).
