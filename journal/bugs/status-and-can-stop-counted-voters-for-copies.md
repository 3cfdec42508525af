# `status` and `can-stop` counted voters for copies

**How it showed.** `status` promised the loss of a rack while one node had the history. `can-stop` allowed stopping the only replica that reached the tier, and a node beside one whose clock was 30 s behind.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** Each command had its own test of a replica, and each knew of some ailments only.

**Fix.** `ability_of` says whether a replica votes, keeps time, has fetched the history, reaches the tier and keeps each span. `status`, `can-stop`, the tier's check in `replace` and `drain`, the spreader and the vacancy go by it. A replica reports how far all its peers' clocks are ahead of its own, since statuses are not taken at one moment.
A replica that limps keeps its vote until the newcomer has the history, if nobody else has that. `drain` waits for a copy that a hurried move has left to follow.

**A wrong guess.** At first any span that only one replica keeps was to count. But a longer retention leaves the horizons up to a step apart for good, so one node could never have been stopped again. An unheld span counts from two minutes on, and a held one always.

**Cost.** `survives` is `nothing` in more states, and `SurvivesLess` fires in them.

**Tests.** `ThreeReplicas.*`, and `test_fetching_newcomers.py` for the drain.

**What the fix missed.** An independent test found two more. A newcomer that only listed a span counted as its second copy (`ThreeReplicas.NeedItWhileANewcomerOnlyListsTheSpan`). And `drain` let go of a node whose only copy was in a folder that it had set aside (`test_taking_history_back.py`). While no replica has some history, no drain now ends.
