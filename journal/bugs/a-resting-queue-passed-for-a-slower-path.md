# A queue that rested passed for a slower path

**Who found it.** An independent test of Sampled Values. [Our own fix](live-samples-behind-a-queue-got-the-wrong-second.md) for a unit that came back by a slower path had widened it.

**How it showed.** After a stall of 1.2 s, a queue stayed that far behind for half a second. Its samples were saved as good, a second late.

**Cause.** After a silence, any delay that was steady for 200 ms was taken for a new path.

**Fix.** That holds only for up to 100 ms more than the usual delay. Any other must last 8 s, by when a queue has mostly moved. It also needs a break in the count: with none, no outage is likely, and the samples stay `bad_data` at the times that their count gives.

**Not taken.** Accepting only the usual delay, as the first version did. A unit on a backup path was then bad for ever.

**Tests.** `AQueueMayRestOnItsWayDown`, which was expected to fail and now has 20 cases; `NoneIsGoodOnAPathThatBecomesOverASecondSlowerAndLosesNothing`; `AMuchSlowerPathAfterAnOutageIsBelievedOnceItHasLasted`.

**Cost.** After an outage, a path that is over 100 ms slower has 8 s of samples in the late log. If the outage was of whole seconds to within 2 ms, they are `bad_data` until the count next has a break, or the gateway restarts.

**What is left.** A queue that rests just whole seconds behind gives the same frames at the same moments as an outage of those seconds. So does a path that is a second slow from the listener's start, beside one that is prompt. No rule can tell them apart. The first [now waits](../a-time-needs-an-independent-clock.md), and `APathMayBeSlowFromTheListenersStart` is expected to fail.
