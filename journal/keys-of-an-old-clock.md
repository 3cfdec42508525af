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
