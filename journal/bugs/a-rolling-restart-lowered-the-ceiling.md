# A rolling restart across sites lowered the ceiling

**Who found it.** An independent test with slow links between three sites.

**How it showed.** With 60 ms each way, a clean rolling restart left the nodes showing a time that was 60 ms slow, for good. They outvoted a running script, whose untimed records were then stamped before they were sent.

**Cause.** A restarted replica took the ceiling from a peer's Hello, which had aged on its way. The ceiling rises with the second highest clock, and both peers' clocks seemed slow by as much.

**Fix.** A replica also takes the ceiling that it recalls, which loses nothing. After a reboot it recalls none, so a far peer's clock now counts as later by half the round trip.

**Test.** `test_far_clocks.py`.

**Cost.** One clock that is ahead can raise the ceiling by half a round trip.

**Wrong guess.** We first meant to add the trip to the ceiling that a Hello brings. Two replicas would then raise each other's at every Hello, and follow any jump within seconds.
