# A newcomer kept a stale replica waiting

**How it showed.** Seed 641023609 ends with "waited in vain for the operator's changes", on 0.5.0 too. A and the newcomer D stay `recovering` for ever, so D never replaces C. B and C go on. Nothing is lost, and no answer is wrong.

**Who found it.** The simulator's sweep.

**The trace**, in milliseconds.

| At | What happens |
|---|---|
| 255 | A's disk is full. It falls behind, with its base at 117.750. |
| 285 | A hold is added over a span that B and C have deleted. A still has it. |
| 535 | D is to replace C. |
| 806 | A needs a peer's base. It refuses B's, and then C's, since they lack the held span (E4). |
| 877 | D starts to copy A's base, and so gets the span. From then on it refuses B's and C's too. |
| Ever after | A and D each ask their three peers in turn. Each takes the other's base, which is no later than its own. B and C ask for the span, but can take no base that is behind theirs. |

**Cause.** A replica gives up a held span only if every peer lacks it (`Copier::would_lose_a_hold`). That assumes that a peer which has the span can help it to catch up. Here each of two waits for the other. Without the replacement, A takes B's base.

`hold add` drops a hold whose start has expired on any replica, which the simulator's operator does not. So a user gets here if that command is stopped, or times out, once the hold is saved.

**What was tried.** With two refusals taken as enough, the seed and the test pass, which confirms the cause. That was not kept, and nor was the narrower idea of not counting a newcomer. Both weaken E4: a replica would delete a held span while a peer that could still supply it is only slow or away. They would trade a stall for a risk to held data.
The safe fix is to join a replica's own held span to a peer's later base, so that nothing is refused or lost. It needs a tree with files from both, and their late logs merged, and was not attempted.

**The way out.** Drop the hold, which the group never kept in full: `would_lose_a_hold` then has nothing to refuse. In the simulator, giving up the replacement frees A too.

**Fixed later,** in just that way: [a repair merges](a-repair-merges.md).

**Test.** `LostHold.StrandsNoReplicaWhoseNewcomerIsAsFarBehind`.
