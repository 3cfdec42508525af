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
| Questions after an outage; a new stream's writer is known | 5 of 120,000 | 1 of 90,000 |
| Lagging clients; notes in each new stream | 3 of about 80,000 | 0 of 80,000 |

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

A successor's tails once waited for a picture, which waited for the frontier, which waited for those tails. Asking at the frontier instead was not enough: a picture there
also waits if heavy batches overlap it. A writer's queries now wait for nothing. And a correction was lost if its note went with a closed stream.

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
| A full disk would keep a story's batches from being stored | It stopped that replica, and the story checked nothing. Only its planted bug showed that. |

## What the checks now excuse

Besides the held request and the chains, each reviewed by someone who had not written it: a tracked clock gets 24 prompt records, not any 40, since a held burst
measures nothing. A gateway that runs for an instant between two outages has a new grace, if it could send. A death shorter than the checker's 250 µs is a death.
And a deaf gateway's grace runs from its last seal even if it then dies.

## What still fails

On 972d9b2, 7 of 550,000 fresh seeds failed. In 51096077 and 53008806 an on-time record is late. In 52086109, 52099269, 52127744, 53024119 and 53043820 a record is `unknown`. None is traced.
With the last change below, 1 of 115,000 failed: in 63002228 a record of a pair never has a verdict, as it does without that change.

Just before 55670f3, 2 of about 306,000 fresh seeds failed, and 2 of 60,000 with `--only gateways`. A seed replays only on its own build, so these are described.

| Of | What happens |
|---|---|
| P10 | After a restart, a tracked sensor's record follows its move and waits for a cause. Its line still holds the seal by the uncorrected time, which is later, so the seal passes it. The line's hold should be worked out again once the correction is inherited. |
| P10, P12 | A pair is split over several groups, or one of it has an old catalogue, just after a move. Each guards its floor until the other's frontier moves, for up to a grace, and a standby learns of the move too late. |
| P11 | A script's record, whose sensor had moved several times, was `unknown` although nothing had expired. Not traced. |
| The directory | A client took a lagging replica's word that it was up to date, and missed its own change. Mended since. |

Seen once in earlier sweeps, and not mended: a record is late at a pair's takeover while the successor's spool disk gives errors; a backlog from two restarts' spools takes 35 ms to replay; and an outage
within 1 ms of what the check allows closes its stream.

On real processes, drawn scenarios 1143 and 1042 now pass. In 1185 the paused gateway's stream closes 511 ms after its last batch, and the queued pictures then need 30 to 80 ms more, on a busy machine, so it fails.

## A slow term kept its stream open

A system test failed now and then on a busy machine: a gateway was cut off for two graces, and its stream was never closed. Busy cores did not reproduce it, but a busy disk did, in 9 runs of 18.
A term that takes over 20 ms counted as an outage, and an outage starts every grace again, so the term that was to close the stream excused it. Now a slow term
excuses no writer that had already been silent for two thirds of its grace. None of 18 runs then failed, and `slow-term-closes-a-silent-stream` went from 187 failures in 200 to none.
