# Three voters within seconds

**The problem.** A replica that has rebooted cannot prove that its disk is current, so a reset beside a dead node stops every picture. A newcomer had no vote until it had the whole history, which for ten days takes six hours. In a study of two faults, seven sequences needed an operator.

## How a newcomer does without the history

| Option | For | Against |
|---|---|---|
| The base keeps only what is here, and a second list has the spans to come. Merges add them piece by piece. | The peers' blocks may differ. | Every use of `kept` and of the horizon takes a missing span for an expired one: reads, keys, holds, backups, the late log. Each would need a third case, and one that was missed would be a wrong answer. Not built. |
| **The base lists everything, and the files are missing until they come.** | A missing file was already a fault that each of those survives, and that the simulator draws. So nothing can call the span expired. | Files go by name, and the source may die. |

The second was built. Only the places that count copies had to learn of it: R3, E3, E4, the choice of a backup's source, the tier's rounds and the spreader.

- **If no peer has a name,** the usual repair merges a peer's base. That stops the compactor while it copies, which here could be hours. So it too leaves the files to follow, and fetches only the blocks that it has to cut.
- **Two newcomers repaired from each other for ever,** in seed 12 of `--lost-site`. Each base listed a span that the third replica had since expired. So a replica that is still fetching gives no base for a merge.
- **A block that never came was taken for an evicted one,** in seed 90 of `--tier`. Both peers had expired its span, and the merge waited for an operator to put back an object that had never been. A replica that is fetching uploads nothing, so the merge now does without such a block.
- **A replica that already votes never takes a base so.** Its log may be one of the two copies of a batch, and the base ends that log.
- **A move that the operator asks for still waits for the history.** Otherwise draining three nodes in turn would leave the history on machines that are about to be switched off. The model's `EVERY_MOVE_IS_HURRIED` shows that. The first idea was to wait whenever the leaver is a member, but a busy machine evicts members all the time. So the directory says which moves are urgent.
- **The pace** was first a fixed 130 MB/s. In 3 of 60 seeds of `--lost-site` that took too long, so it now has the old copy's rule of eight times the ingest.

## When the vote moves

A lower default for `replace --after` would have been simplest. But a rebooting machine would then lose its files to a spare at each reboot, and an operator's own setting would change its meaning. So the vote moves after a sixth of that wait, the copy begins after all of it, and a node that returns takes its place back. The directory keeps that in memory only. A new writer forgets it, and the newcomer then just copies.

The fence that would also cover those five seconds was not built.

## Unrelated dead nodes

A canvass needs all nodes but one. The directory can answer for them if it has logged every forced recovery, so `recover` now fails where it used to warn that the log had missed one. The writer's word alone may be a deposed writer's. An empty entry for each canvass would settle that, but grows the log. A second replica that works in the same term settles it with no write.

## Trusting disks

Counting an intact disk as verified is not enough. The two replicas of a site that was given up would then form their old group again, with no old disk at all (`TRUST_NEEDS_NO_CANVASS`). So a pair of trusted disks still canvasses. The price is that a blackout needs an operator if a node of the directory stays dead and any other node does too.

## Limping

The directory asks a group every two seconds, which is too coarse, and `status` asks once. So each member samples the view at its heartbeat. The share is three fifths, because two equally slow replicas are each out for half the time. Only spares are used, one move in five seconds, because under a general overload every group has a replica that seems to limp.

## Figures

One group and a spare on four cores of a busy machine, with data in memory and the default settings. 400 sensors reported 1,000 times a second throughout. One node was killed, and `status` was polled.

| With 49 M records stored, in 750 MB | Before | Now |
|---|---|---|
| The replacement begins | 31.8 s | 6.0 s |
| Three voters | 43.4 s | 6.4 s |
| Three copies of all the history | 43.6 s | 37.4 s |

Each ran once, at different times. The time to three voters no longer has a term for the history's length.

The study's rig ran once more: three groups and three spares in three sites, with a judge of every frame and picture. Each case that needed no operator had no wrong picture, and saved every frame.

| Sequence | In the study | Now |
|---|---|---|
| A death, and a reset 3 s later | An operator | An operator still, since the vote has not yet moved |
| A death, and a reset or an empty disk 10 s later | Not run | No operator. The worst lag was 29 ms. |
| Two resets, beside dead nodes of two other groups | An operator | No operator. The worst lag was 2.1 s. |
| A node has 5% of a core, and then a peer dies | Not reported. The median lag was then 50 ms. | Reported, and replaced after 99 s. The median lag was then 2.3 ms. |

With ten minutes of a group's full load, the vote moved in 6.1 to 7.5 s; [the manual](../docs/performance.md#a-second-fault) has the runs. The rig's four cases of resets, a lost site and a blackout with `trust` then needed no operator. In one of them `verify` exits 5, every time and rightly: that case leaves two nodes dead with replacements turned off, and `verify` needs all three replicas.

The audit had always brought a dead node back before it looked for progress, so it could not see a group wait for one. And a `power_loss` in `bench` left the node's notes in memory, so no scenario had a true reset. Both now have them. The audit's first runs never struck before the history had come: with a wait of 2 s, its small histories were copied before it had seen the third voter. So the fault now sets the wait itself.

`long-run`'s faults at their own pace on ten groups gave each group ten times its share, and left the checker no core. That run refused reads in its third minute, when a group had two resets beside a node that was down, and we stopped it. `scenarios/second-faults.toml` has twice the share.

## Not built: a removed group that rests

A picture may skip a group only if that group can have no news, and a removed group has three kinds. A sensor with no writer gets its note of a move only from its next writer. Until then a writer with an old catalogue may still save a record there. And the group still dates and announces the renames of the sensors that began in it. So `rebalance` would have to write the notes itself, the anchor would have to take over the labels, and the group's retention would need a clock other than its frontier.

**Tests.** `model/newcomer.pml`, `revival.pml` and `group.pml` with `TRUSTS=1`; the simulator's `replace_the_dead`, `outlive_two_faults` and `outlive_a_blackout`; `Newcomer.*`; `ASecondGroup.*`; `test_second_faults.py`.
