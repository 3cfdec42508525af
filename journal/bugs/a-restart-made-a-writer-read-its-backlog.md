# A restart made another gateway read its whole backlog into memory

**How it showed.** Once `long-run.toml` was some seconds behind, its frontier all but stood for as long as gateways went on being killed. One group had 400 MB in its lines.

**Who found it.** A trace of each stream's seal in a failed run of the benchmark.

**Cause.** A kill loses some causes. A writer gives one up for lost once it has read its own input as far as the effect's arrival. But an effect that came back from a spool counted as having
arrived at the restart. So the writer had to take all its backlog, up to the present, into lines behind the very effects that waited. That took over ten seconds, in which it fell behind its sources, and then came the next kill.

**Fix.** Such an effect counts as having arrived when it was spooled, plus twice `max_skew` for the difference between two runs' clocks. If the earlier run's clock was never confirmed, it counts from the restart as before.

**Test.** `CatchingUp.ARestartedGatewaysEffectGivesItsCauseNoLongerThanItHad`.

**Cost.** None in speed or format. A cause that reaches its gateway long after its effect is no longer let in by a restart of the effect's gateway, which the rules never promised.

## The restarted gateway did the same to itself

**How it showed.** In the same trace, a restarted gateway had 125 MB in one group's lines, and that group's seal stood until its spool had been read to the end.

**Cause.** Each parcel of the spool says how far the sources had been read before it. A rule for moved sensors capped that by how far the new run had read, which at its start is nowhere.
So until the whole spool was replayed no gap ended, no cause was overdue, and the seal of a sensor that is not rising stood.

**Fix.** Once its clock is confirmed and its tails are loaded, a gateway puts those times to use. Each is lowered by twice `max_skew`, to the least of those behind it, and to its records' own times.

**Test.** `CatchingUpFromASpool.TheFrontierFollowsWhatASuccessorSaves`. In `long-run.toml` with an outage of 9 s, no group then held over 8 MB in lines.

**What remains.** Records that were unacked or in lines at the kill carry no such time, so the seal waits until those have been read.
