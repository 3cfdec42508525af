# The outbox

**The problem.** A gateway stopped judging records once 8 MB were unacked, and spooled the rest as they came. So a link that was 200 ms slower fell ever further behind, and after an outage all the work was still to do.
Batches that had left memory could not be sent again, so a long outage also ended in a new stream, and in look-ups.

All figures are single runs on four cores of a machine that was full of compilers. They show sizes, and not small differences.

## What was built

- Batches are cut whether or not any is acked. One that has waited 100 ms is spooled as its own body, beside its tickets and causes. In a long outbox it leaves memory, and comes back to be sent or reported.
- **The window** is 1 MB. Beyond it, batches go at one and a half times the pace at which their records came, up to 32 MB, or 8 MB after a loss. We first meant to estimate the round trip.
  But when a link slows, no ack comes for a whole new round trip, and an estimate also grows with the queue that it causes. The pace needs none.
- The late lanes get only a trickle while on-time records are behind, and nothing while a source is gaining quickly.

| Case | Before | After |
|---|---|---|
| A gateway's link is 200 ms slower: longest stall | 12,835 ms | 238 ms |
| Two disks are 500 ms slower: longest stall | 4,975 ms | 1,498 ms. The aim was 1,100. |
| All is paused for 5 s: CPU of nodes and gateways for a record of the backlog, against a live one | | 240 ns against 800 |
| A group is paused for 5 s: the same | About 0.6 | About 0.6, before shelved batches were reported straight from their bodies |
| A gateway of 1.6 M records a second wakes from 5 s: second stall | 1,144 and 999 ms | 1,027 ms. The aim was 50. |

So the outbox by itself **did not make catching up cheaper.** Large batches had done that already, since most of a record's cost is its batch's. What it gains is one path, one stream, and no look-ups.
Its first form even cost the gateway more than before, because it put a shelved batch's records back in a draft to report them. That was a sixth of its time, and is gone.

## Two slow disks

The window was not the cause. Three more were found, in this order. Only their sum was measured to help much, and the last was not tried alone.

| Change | Longest stall |
|---|---|
| The window alone | 4,997 ms |
| A segment of the log grows while a sync is under way. Each new one had cost two syncs more. | 4,294 ms |
| While a majority's acks take over 100 ms, a member may trail by as much. Two slow replicas had been swapped before any view was in force. | 4,039 ms |
| A slow sync leaves the node's loop even if its disk is in memory. The node had read only a few batches between two syncs. | 1,498 ms |

The rest was not traced. The first slow sync still runs on the loop, which would account for it.

## A stream that closed meanwhile

The plan was to give its later batches new headers where that is safe. We did not build that, and judge their records again.
A stream closes under a living gateway when it is silent for its grace, and the frontier then passes nearly all its batches. After a restart new headers could be used, but the successor would have to prove that no other writer came between.
That is a second path, with rules of its own, to save the gateway's judging and encoding. We did not measure that saving.

## What cannot be done

**A gateway that wakes.** Its source is a queue, with seconds of late records ahead of the on-time ones. Until it has read them it must either hold the seal, or make the on-time ones late.
Reading costs over 100 ns a record, most of it on the door's careful path, so a quicker path for a flood of late records could still shorten the stall several times. Only a source that can skip could end it.

**A lone gateway that is cut off in a move.** It cannot learn whether its note arrived, and so in which group the sensor's records belong. Were the move decided in the new group, the same doubt would hold the old one.
This is the blocking of any commit across two groups that has one coordinator. A pair has two.

## What is still wrong

With chains, seven groups at 2.8 M records a second had a burst of seven times that for 10 s. No record was rejected, and a gateway stayed near 500 MB, but reads were not back 10 s later.
Both gateways' threads were full, a fifth of that with encoding and an eighth with remembering verdicts for causes.
