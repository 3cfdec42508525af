# Repair by merging

**Problem.** About ten bugs came from taking a peer's base in place of one's own. [A first merge](bugs/a-repair-merges.md) was added beside that swap, so a copy chose between two ways, changed its mind in three places, and fell back on the swap after failed merges.
A held span could come back only with a whole base that was no older than one's own. Under a retention of seconds both bases move all the time, so [the asker chased its peer](bugs/a-newcomer-chased-its-peers-base.md). Two replicas that each lacked a different hold would take nothing from each other.

**Choice.** There is one way: plan, fetch the gaps, merge, adopt. It has three purposes.

| Purpose | The base | What comes from the peer |
|---|---|---|
| Catch up | Rises to the peer's | All that is missing beneath that |
| Fill | Stays | The named spans, and their late records. The peer's base need only have passed this replica's horizon. |
| Repair | Stays | The spans of damaged files |

Deleted: `take_whole_offer`, `choose_a_way`, the count of failed merges, the search for files that an offer does without, the ranking of sources, and the rule that a source must lack nothing that the asker has.
A merge whose digests differ now fails, where it used to end in a swap.

The swap was also the quick way for a newcomer, and three things keep the merge as quick. A peer's index is used as it is when its children are the ones that are here. What is known to be complete is remembered from one offer to the next.
And the size of a tree that equals the peer's is not counted again. Without the last two, each round would read every index of a long history while the peer's log moved on. That is reasoning: no history of weeks was tried.

**The chase had a second cause.** With the fill alone, 12 of 107 seeds of `wiped-replica-has-the-holds-before-it-counts` stalled. A third replica was asking the same peer every 2 s, and each ask pinned the peer's base for the very second in which the first wanted it raised.
A fill or a repair fetches no batches, so it now pins nothing. And a peer that is raising its base says so, where its silence used to look like death.

**What remains of the swap.** An archive's blocks hold rejected records, which belong to a batch and not to a span of time. Two histories agree on those only between cuts that both have, and the only cuts that they surely share are the two ends.
So `plan_one_gap` plans one gap from end to end. Finding nearer cuts would need the peer's indexes before the plan, and archives of one release are cut alike anyway.

**Not solved.** A copy over a link that is slower than the history grows never ends.

**Checked by.** `Merge.*`, `RandomDamage.*`, `LostHold.*`, and 1,000 seeds of each story about holds, copies and replacements.
