# Runs with a very old clock made the same keys

**How it showed.** With a wall clock before July 2006, three runs of `write` were answered `saved`, `conflict` and `saved`, and
one record was stored.

**Cause.** An automatic key was the wall clock's reading, or else the least automatic key plus a count. Every such run counted
from the same number.

**Fix.** `KeyMaker` starts at random if the clock is of no use, and a little at random in any case. It follows the monotonic
clock, and catches up with the nodes' once they have been heard. So a machine that boots at one date each time does not repeat its
keys either.

**Tests.** `AutomaticKey.IsNotSharedByRunsThatStartAtOneReadingOfTheirClocks`, `AutomaticKey.CatchesUpWithTheNodesClocks`,
`test_runs_with_a_very_old_clock_do_not_share_keys`.

**Cost.** None. Keys from a clock that was ahead still cost their sensor's later writers a look-up for each record, until that
time.

**Considered.** Making no key before the clock is confirmed: `next_key` promises never to wait. Wholly random keys: each would
need a search of the sensor's history.

**Found afterwards.** That left runs whose counts overlap: two bursts of 20,000 keys in the same milliseconds shared hundreds. A wrong clock makes them overlap, and so do two scripts
side by side with right ones, so confirming the clock could not be the whole cure. A gateway now asks the directory's nodes for the time as it opens, and starts its keys there if they all
say that its clock is wrong. And the low ten bits of a run's keys are its own, drawn at random. Tests: `AutomaticKey.IsNotSharedByBurstsThatCountTheSameNanoseconds`, `test_no_key_is_made_by_a_wrong_clock`.

It costs a round trip at each start, or 10 ms while a node of the directory is silent. A sensor that takes over a million keys a second runs ahead of the clock, and its next writer looks keys up until then.
What is left: of runs that make one sensor's keys in the same microseconds, one pair in 1,024 shares a mark. The later record is then a `conflict`, or a repeat if it is the same.
