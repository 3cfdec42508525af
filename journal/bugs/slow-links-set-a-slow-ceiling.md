# A group that restarted over slow links kept a slow time

**How it showed.** Three nodes with right clocks, 130 ms apart, were all restarted. New scripts then had every on-time record rejected as `future`, and untimed ones stamped that much early. Starved cores did the same for a while.

**Who found it.** A tester.

**Cause.** A peer's clock was its Hello's time less the arrival, so each node took both its peers to be slow, and the middle clock became the ceiling. The nodes showed that time, and outvoted scripts.
The ceiling rises by the same Hellos, so it never caught up. [The fix for wrong clocks](wrong-clocks-sealed-the-future.md) brought this, by dropping a replica's claim to its own clock.

**Fix.** A replica with no ceiling echoes its peers' monotonic clocks, which bounds each clock from above too. At a start a replica takes a peer to have its own clock, if that lies within the bounds.

**Test.** The story `slow-links-set-no-slow-ceiling`, and the tester's script with delaying proxies.

**Cost.** Hellos gain two fields, which are empty once there is a ceiling. A node that is ahead by less than its links' delay, and 2 s at most, is believed if the slowest client has its clock too.
A replica of 0.4.0 echoes nothing, so a start among those is as before.

**More of it.** An audit on starved cores still had scripts' records `future` for ten seconds after cold starts. The cause is inferred: a replica whose peers' Hellos were over 2 s old waited a second for a peer to begin, and then went by those Hellos.
It now does so only if a round trip bounds the middle clock, and otherwise goes on waiting: `very-stale-hellos-set-no-ceiling`.

**Considered.** Taking a replica's own clock whenever the witness agrees with it. One script on a wrong node's machine would then seal the future.
