# Whose silence is it?

## The problem

Of 816,000 simulated runs, 340 stalled past the bound (P12) or made an on-time record late (P10), and a few never went on. None
was traced. We swept the two calm kinds of run by themselves, `--only gateways` and `--only storage`, where such failures are six times
as dense. A script printed the faults before each failure and what held each seal, so that we mended kinds and not seeds.

| After | Failed, `--only gateways` | Failed, `--only storage` |
|---|---|---|
| Nothing | 54 of 24,000 | 25 of 32,000 |
| A batch says that its writer is deaf; requests lapse | 12 of 32,000 | **125** of 32,000 |
| An old batch says nothing of deafness | 25 of 48,000 | 20 of 48,000 |
| Silence counts only while in touch | 13 of 40,000 | 10 of 40,000 |
| Guarded streams stay open; peers say how lately they heard | 13 of 80,000 | 3 of 80,000 |
| Moved backlogs; shared evidence of a gone writer | 11 of 100,000 | 0 of 40,000 |

The counts include failures of other kinds, and other mends landed meanwhile.

## A writer that can send and not hear

It cannot learn which batch was lost, and each later batch counted as a sign of life. That was half of all stalls.

| Option | |
|---|---|
| Send everything again, blindly | Not built. It fills the queues of paused replicas, and cannot find a gap further back than it may resend. |
| Fall silent when deaf | [Tried before](two-lanes-and-a-spool.md). It closes streams that still deliver. |
| Say so in each batch | Chosen. Only the replica knows whether the writer is in anybody's way. |

An earlier try of the third had failed, and so did ours at first, five times over: behind an overloaded link, replicas read "I am deaf"
for seconds after it had stopped being true. So a batch also says when it was sent. That replaced the seal as evidence of a slow link, which a
waiting effect made useless.

We then thought that a deaf writer does harm only when its stream stops. But one that delivers can still keep another's effect waiting, since
it cannot say that it lacks the cause. It is now silent for as long as its seal or such a question is old.

## Replicas that are cut off

Two replicas that hear only each other are a working majority, to which every writer is silent. The rule was that one sign of a client, two fifths
into the grace, vouched for the whole silence. That sign could come out of a queue, or between two cuts, or be one peer heard now and the other long ago.
Each had its seeds. Now only time within a fifth of the grace after a sign counts at all. We considered starting again at each loss of touch,
but then a reader that asks once a second would never close a dead writer's stream while a replica is down.

One replica's wild clock did harm in two ways. Ahead, its clock stream became the first writer's floor. Behind, it took every seal for
the writer's fault. Both now need a peer's clock to agree. The model of the clock stream allows the old rule, of which the new is a part, and none of
the models limits when a stream may close or open. So they are unchanged.

## Streams that nobody writes

Each has a whole grace of its own.

| Opened by | Now |
|---|---|
| The request of a dead standby, which waited for 300 ms | Every request lapses in 28 ms, and standbys repeat theirs like anyone. That removed two constants and a special case. |
| A writer that cannot hear | It polls, and asks to open only once answered. |
| A predecessor, for a move that was then undone | A successor visits every group that its sensors have been in. |
| A dead run's request that the network held up | Nothing can tell it from the request of a run that has just died, so the check now counts the death from then. A token that expires could, but no writer on a slow link would ever open. |

## Successors and moves

A successor follows its sensors from their first group, through notes that may be old. It closed a stream as soon as its last sensor had left, and the next note
led back there. It judged a backlog by the floor of a group that the sensor only passed through. And the seal stopped a nanosecond short of a waiting record,
which the successor's first seal, or its slightly different correction, then passed.

## Chains

After an outage each link of a chain waited for two fifths of a batch period, and each effect of a gone writer waited out `lateness` in its turn. Now a batch
with a cause goes at once if none is on its way, and what is seen of a group within one term serves every effect. A chain of n links still takes n round trips, since P5
lets an effect go only when its cause is delivered. One seed worked off 850 ms in 45 and failed the fixed bound. The check now allows a millisecond for each link
that an outage left, and nothing otherwise.

## What we got wrong

| We thought | But |
|---|---|
| A batch's time is its writer's clock | A side batch bore its logging time, which follows the frontier. It seemed old for good, vouched for a dead run's stream, and so held that frontier for good. |
| A visit can end as soon as its stream has opened | The sensor may turn out to be there. |
| Polling before opening costs nothing | A lost answer cost 20 ms at a start. The first polls now follow within 1, 2 and 4 ms. |
| A writer is deaf 20 ms after it last heard | One with a longer period was deaf at every batch. It is 20 ms after it spoke unanswered. |
| Starting a tracked clock's spell afresh at each quicker record is enough | The least of eight samples is high, and passed for a drift. And the start of a backlog looked steady beside a straggler. |
