# A script that let go of its sensors held an effect, and the frontier, for good

**How it showed.** Seed 72001762 of `--only gateways`: with no fault at all, a group stayed sealed where an effect waited for a cause that never came.

**Who found it.** The simulator's sweep.

**Cause.** An idle script lets go of its sensors by opening a stream that claims none. A question that reached it between the two
streams was answered `held`, with the new term. The asker takes that as proof of a writer in that term, and so believed no replica
that said there was none. Nothing ended the wait until the group had another term.

**Fix.** A writer names its term only if it has those sensors in it, or is asking for sensors, which brings another term.

**Test.** `Stall.AScriptThatIsAskedForACauseAsItLetsGoHoldsNoEffect`.

**Cost.** None.
