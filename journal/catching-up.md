# Catching up

**The problem.** Once a machine was about 85% busy, one fault could leave the cluster behind for good. `chaos.toml --groups 15` on five cores showed that in every run, about 14 s in.

We sampled each thread's time on a core and its wait for one, and each stream's seal, unacked batches and batches a second. All figures are single runs on a machine that was also compiling. They show sizes, and not small differences.

## The loops

| Being behind led to | Evidence | Now |
|---|---|---|
| A learner gave up real-time priority to catch up, and then starved. At the next fault its group needed it. A restart had never had the priority. | Ten of 45 nodes were ordinary and runnable in every sample for 20 s. Groups had no ack for up to 6.5 s. | It keeps the priority and yields after each turn. Nodes and gateways start with it. |
| A node whose upkeep starved slept for up to 32 times each turn. Others took the core, and it was evicted. | Up to 25 nodes were asleep. | The upkeep borrows the priority after half a second, for a quarter of a core. |
| One stalled group held every other's seal through causes, and a held stream cut a batch every 4 ms. | From 175 batches a second to as many as 600. Gateways went from 0.36 to 0.62 of a core. | A stream rests for an eighth of how far behind it is, up to 64 ms, unless an effect waits for the batch: 11 to 25 a second. |
| A slow answer about a cause brought the question to all three replicas, and a search of their logs. | Searches took up to 1.5 of five cores. | A writer is overdue by the usual round trip, counted from when the question left. A general stall repeats 400 letters a second, and not 2,500. |
| A full link looked cut, so every connection was dialled again each 40 ms. | One host dialled 620,000 times in 100 s. | Links that carry no stream share 100 attempts a second. |
| A reader took waiting collectors for dead, and asked all 300 replicas as well. | Its link went from 11,000 packets a second to its limit of 37,000, and stayed there. | A waiting collector says that it is alive. |
| Every group built every picture, though one group refused them all. | | After eight refusals in a row, a reader asks that group first. |
| With a lag over 16 ms, most live reads were held, and then built from the past, two at a time. | By reading the code. | The window covers twice the usual lag. |

## What each gained

| `chaos.toml --groups 15`, five cores | Reads refused | Longest stall |
|---|---|---|
| Before, 35 s and 26 s | 60% and 46% | To the end of the run. The first rejected 967,863 on-time records. |
| Resting streams alone | 56% | To the end of the run |
| With the first two rows too | 7% | 3.5 s |

We had expected fewer batches to be enough. They were not, since scans and the checker took what was freed, and the starved nodes got no more. The rows about links were not measured apart.

**What failed.** A first rest of up to 125 ms let an open draft wait long enough to be spooled twice. It also slowed a stream that was gaining quickly, so there is no rest once the seal can gain as much as the rest is long.
Resting also put off ruling out a dead gateway's causes, which is counted in delivered batches: drawn scenario 8831003 stalled for 619 ms in place of 531. So nothing rests while a cause has no writer.
Asking the laggard first after refusals for a full link kept that link full, so only `unstable` counts.

**Cost.** While a stream is behind, acks of its other sensors take up to 64 ms longer. A node that catches up competes with live ones on its machine, a turn at a time.

One slow budget for all repeats about causes was wrong too. On 20 hosts a link whose report was missed waited most of a second for its repeat. Questions that are unanswered, or hold a frontier, now have 1,000 a second of their own.

## Tracked clocks with dense chains

Two of the hour's 20 gateways have 4,000 sensors with wrong clocks, and a thousand chains a second. Run by themselves on six busy cores, their threads were 88% busy with no fault.

| What cost | Evidence | Now |
|---|---|---|
| A tracked clock's stamps are rounded, so the writer's memory of verdicts began a run every few records. | 17% of the gateways' profile | A run takes 32 steps that are a nanosecond off. It is about 4% in a backlog. |
| Every gateway reminded a laggard of its questions at least each 32 ms. | The laggard's host got up to 14,000 packets a second, and most others 3,000 to 5,000. We did not sort them by kind. | Once the writer says that it has a question, reminders are an eighth of the effect's age apart, up to 256 ms. A lost answer then costs that much. |
| Spooling a batch copied every column, only to list its sensors. A record in a backlog had a run of its own. | `copy_to` was the gateway's largest function in a collapse. | Neither does. We did not measure these apart. |
| A backlog was read a second past a waiting effect, so many of its records went through lines. | By reading the code | The lead is 100 ms, and grows to a second while that effect waits. After a group's pause of 3 s, the median ack fell from 2.9, 2.0 and 2.1 s to 2.3, 1.8 and 1.3, in turn. |

**That is not enough.** In none of those six runs were reads back 11 s after the pause. Once 8 MB of a group wait for causes, every new record goes through the backlog and the spool, and is read back a row at a time.
The thread is then full, and saves 0.85 to a little over 1 times what comes. No function has over 8% of it. So a record of a backlog costs more than a live one, where the aim was 0.7 times as much.
Backlogs that are kept and judged as streaks would mend that. Until then the backlog cannot be deleted either: the outbox holds only judged records.

## Missed read-backs

**Two were the checker's own faults, and are mended.** It gave a third replica until the records were 6 s old, so behind a longer backlog that wait was over before they were stable. It now counts from when the other two answered.
And it asked for records under a retention of 1 s during a burst that starves ranges by design. It now holds the two ends of a burst beforehand, so it must be given them. On two cores, a burst of 20 s missed 41 read-backs before and none after, in one run each.
A hold that is added only once a read-back is overdue would change the group's config in the middle of the fault that is being measured. What follows is from before.

Runs with a long pause, and `thousand-nodes`, failed for read-backs that were missed. Those hide no lost record that we could find.
The checker counts a refusal as `lost`, or as `expired` within the retention, as a lost record, and there was none. A read-back is missed when the machine is so full that ranges, which have the least priority, are not answered before their records expire.

| Run, on five cores | Missed |
|---|---|
| 15 groups with chains, all paused for 5 s, retention 2 s | 457 and 454 |
| The same with a retention of 30 s | 0 |
| The 133,600 sensors of `thousand-nodes` in 40 groups, at a fifth of the rate | 0 |

At its full size, beside compilers, `thousand-nodes` took 29 of 32 cores and missed 2,259. Its instants were stable after 22 ms, but the reader took 2 s to put each picture together. We did not trace that, nor run it with a long retention.

## What is not mended

- **Two disks that are 500 ms slower** keep the lag under 1,070 ms, but for one stall of 1.3 s at the start. Listening for 20 or 50 ms after the first slow sync, so that the second takes all that has come, gave 1.23 and 1.54 s, and was taken out.
  Each run had two or three evictions, and a new view waits for one more sync, which may be the rest.
- **A gateway that wakes from 5 s** still stalls reads while it reads its 10 million late records: 1.36 s.
- **After a pause of 5 s** at 15 groups with chains, which is about 85% of what five cores hold, reads were back after 5.4, 6.6 and 7.0 s. A burst of 2.11 times that load for 10 s refused no read. One of 3.5 times was not back 14 s later, though nothing was rejected.
