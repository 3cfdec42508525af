# A repair, or catching up, gave up what no peer had

**How it showed.** A retention was lengthened when both peers had deleted more than the third replica. That one later lost an index or a file of the late log, took a peer's whole base, and instants
that had been answered were `expired` everywhere. [An earlier fix](a-repair-gave-up-what-no-peer-had.md) had covered only blocks.

The same kind had three more forms. A replica that caught up by copying a base lost its older spans. One that had just started, and had no base, knew no frontier, so the guard for holds saw nothing in its log to protect.
And where that guard did hold, it could strand a replica and a newcomer, each waiting for a peer that had the hold.

**Cause.** There were three ways to a new base (mend, join, take whole), and only holds were guarded.

**The rule.** `Copier::adopt` is the only way to a base that the compactor did not make. It refuses one that lacks any span, or the late view of any span, that the replica has within the retention or a hold,
less what a plan has shown to be damaged here and absent at the peer. A refusal alone would leave damage and laggards for good, so one merge replaces the mend and the join.

| Option | Why not |
|---|---|
| Only refuse | A replica that is behind would never catch up, and a damaged file of the late log stops the compactor. |
| Have the compactor raise the base before a copy | It waits for the very file that is damaged, and needs a current config, which a replica that is behind lacks. |
| Write a lost index's blocks again from the peer | The top index covers nearly everything, and what only this replica has would still go. |
| Keep a damaged last copy listed for good | No index could be written above it. Each slice has its own picture and digest, so the sound ones become blocks. |
| Give up a span whose late entries are gone | That drops sound records. Answering without the entries would be wrong. So the base lists such spans, and only reads with late records are refused. |

**Wrong guess.** We first meant to keep everything and let the compactor expire it afterwards. With a brief retention a returning replica would then rewrite 512 MB of log only to delete it. So a span may go
if either side's count says that it has outlived the retention.

**Cost.** A merge lists every index once. Finding lost children reads the end of each unlisted file. `base` has one more trailing field.

**What is left.** A restarted replica knows its log to be final up to its last checkpoint, or by the cuts of a committed config. If that config has forgotten streams above the replica's base, only the checkpoint counts,
and the half megabyte after it goes with the copy, as nobody can say whether it was delivered. A peer of 0.6.0 that copies a merged base does not know which spans lack late entries.

**Tests.** `Merge.*`, `RandomDamage.*`, `Retention.ARepairOfAnIndexKeepsWhatNoPeerHas`, `LostHold.StrandsNoReplicaWhoseNewcomerIsAsFarBehind`, and `model/expiry.pml`.

**Found by a later try.** The merge kept such a span, and then a move for spread, `replace` or a backup lost it. A replica that was down while the retention was short has its peers' horizon
and its own span beneath that, but newcomers and backups ranked their sources by the horizon alone. They now rank by the time that is kept in all, in the same field, and the directory
moves another replica than the one that keeps the most (`test_sole_keepers.py`). Sending the spans themselves would be exact, but would put them in every Hello.
So if two replicas each have a different span alone, a newcomer or a backup gets only one's.

**A leaver that had yet to speak.** The last check of promises replaced the node that alone had a span, and lost it in 13 runs of 36. The newcomer waited to hear how much each peer keeps, but not for the leaver, which is often dead.
It now waits for that one too: for at most 3 s, and only if the peer at hand has lost something. Then 24 runs of 24 kept the span. `test_its_replacement_copies_it` had been passing by luck, seven times in twelve.
