# Fewer turns

Most of a node's work is for each batch, however small. At 100 pictures a second, a gateway of 0.8.0 cuts two batches for each picture: the awaited one, and one between. What does the second cost, and can it go?

All figures are from `bench_run`, in ns of all processes' CPU for each record. Latencies are of whole pictures, in ms. Each figure is one run. Runs in which the host withheld CPU for tens of seconds are named as noisy.

## What was built

- A batch announces its **rest**, which is how much later than usual the next may be. Replicas count no silence in a rest unless an instant is awaited, so a pair can rest too.
- A read of an instant that a resting gateway could have sealed gets 25 ms, even with no wait.
- The batch between pictures stays until acks queue. Then it goes outright.

## Always resting

| Workload | The batch is kept | Always resting |
|---|---|---|
| `real-fleet`, 55 groups (0.8.0: 1,231, 1,286 and 1,142; p99 11.7, 16.1 and 11.0) | 1,218 and 1,180; p99 11.9 and 10.4 | 1,075 and 1,044; p99 11.1 and 11.1 |
| The same: acks, p99 | 9.3 | 16.4 |
| `tidewater`, 80 groups | 680, 681 and 674; p99 8.0, 7.6 and 7.5 | 622, 644 and 624; p99 9.7, 10.0 and 9.6 |
| `real-fleet`, 20 groups | 1,283 to 1,303; p99 4.7 to 5.3 | 1,118 to 1,236; p99 5.1, 14.5 and 11.3 |
| The stall when a pair's writer is killed | 23, 15 and 15 | 44, 41 and 45 |

A third run of each in the first row was noisy: 1,399 with p99 67, and 1,371 with a backlog of 1.4 s.

So resting saves 8 to 12%, and costs 2 ms at p99 where there is CPU to spare. The awaited batch then carries all 10 ms of records, which must be encoded, sent and synced while the reader waits. We did not keep this.

## Resting once acks queue

| Workload | The batch is never dropped | It is dropped once acks queue |
|---|---|---|
| `tidewater`, 100 groups | 682; p50 5.9, p99 19.0 | 627; p50 7.7, p99 16.9 |
| `real-fleet`, 70 groups | 1,133; p50 7.7, p99 17.6 | 1,080; p50 6.9, p99 11.9 |
| The stall when a pair's writer is killed | 14 to 27 | 16 to 32 |

These are the quiet runs only, one of each. The noisy runs collapsed in both variants, and one rejected 457,743 records as late. So the gain of 5 to 8% is likely, and the change at p99 is not proven.

## Against 0.8.0

With whole groups, the spliced picture, the cheaper packer and the bug fixes too, at eb318b63. `real-fleet` on 55 groups for 10 s, in three alternate runs on a quiet machine, with nothing refused or rejected:

| | CPU | p50 | p99 |
|---|---|---|---|
| 0.8.0 | 1,312, 1,244 and 1,192 | 6.0, 5.6 and 5.5 | 118.5, 12.1 and 10.6 |
| Now | 1,111, 1,119 and 1,053 | 5.1, 5.0 and 4.8 | 7.9, 7.9 and 6.7 |

That is 0.89 of the CPU, where the aim is 0.55. The floor was not run beside them.

## What went wrong

- **The standby waited twice as long.** Its patience grows with the frontier's age, and rests age the frontier with no fault. It now leaves out the first 20 ms.
- **Chains in a backlog slowed down,** from 0.8 s to over 1 s, because the relay of rows seemed to be resting. A gateway that is behind announces no rest.
- **The period stuck near 9 ms,** which cuts a batch just ahead of the awaited one and saves nothing. An ack that had not come by the next cut was counted as a quick one. Such samples are now left out, and between pictures the period is 7 ms or 14.
- **Pairs gained little:** 3,110 to 2,938 at two groups. At 35 groups both variants were saturated, at about 2,200, with acks at 14 s. Their cost lies elsewhere.
- **`real-fleet` at 100 groups collapsed on 32 cores in all six runs,** one of which rejected 452,959 records as late.
- **Three of CI's seeds began to fail.** Two were older bugs that the new timing reached: [one of automatic keys](bugs/a-fresh-key-with-an-old-time.md), and [one of side streams](bugs/a-reopened-stream-forgot-its-side-stream.md).
  The third, `--tier --seed 159`, also failed without rests. A restarted script waited out its predecessor's grace, its caller was pushed back, and it then held the seal for the lateness plus 100 ms, as limits.md says. The check of P12 knew nothing of that hold. It now allows it, only for a push that begins within an outage. The stall itself is still there, and is a known issue.

## Not tried

Ending direct rows once an epoch is in force, trimming `AckedVerdicts`, and a short path for a turn in which nothing changed. Rests alone will not reach the budget.

## Resting for busy replicas

Acks do not queue on a machine that is just full, since rewriting gives way to them and falls behind instead. So the batch between pictures stayed where it could least be afforded. We timed always resting again, with the cheaper gateway: three rounds in turn on a quiet AMD machine without AVX-512.

| Workload | The batch is kept: CPU | p99 | Always resting: CPU | p99 |
|---|---|---|---|---|
| `real-fleet`, 55 groups | 978, 917, 928 | 12.6, 6.2, 7.3 | 801, 848, 809 | 7.8, 8.6, 7.5 |
| `real-fleet`, 80 groups | 970, 974, 961; **rewriting fell behind** each time | 30, 25, 20 | 826, 944, 842 | 14, 17, 23 |
| `tidewater`, 80 groups | 671, 697, 645 | 8.1, 9.4, 6.9 | 610, 658, 590 | 9.8, 12.0, 9.1 |

Resting saves an eighth of the CPU, and adds 0.9 ms to the median and 3 ms to an ack. Always resting would bring the figure for 55 groups nearer its aim, but a user with cores to spare wants the lag. So a replica whose rewriting is short of time now says so in its acks, and the writer rests while two do. A lower threshold on the acks' queueing was no way: `tidewater` queues more than the full fleet does, and only loses by a rest.

**With that rule,** 80 groups passed on the same machine in three runs of three, with a p99 of 82, 13 and 14; the first round was noisy. At 90 the rewriting fell behind.

On a faster machine we tried the threshold, with 100 groups. Each figure is one run.

| A replica is busy once a block is late by | `real-fleet`: cores | p50 | p99 | `tidewater` with rewriting: p50 | p99 |
|---|---|---|---|---|---|
| Never, as in 0.10.0 | 27.4; collapsed | 5.5 | 9.4 | 3.5, 3.5 | 7.1, 8.2 |
| One and a half of its spans, for 3 s | 29.4; collapsed | 6.9 | 13.2 | | |
| Two thirds | 27.6, 28.4, 26.5 | 6.4, 7.2, 6.0 | 10.9, 14.7, 11.5 | 3.7, 4.0 | 9.2, 8.5 |
| **A third, as kept** | 25.3, 25.5 | 7.3, 7.1 | 12.3, 11.8 | 4.7, 4.5 | 8.9, 8.3 |

So the rule costs about 1 ms at the median where a machine is 70 to 85% full, and the one good run of 0.10.0 had the best tail. It buys two cores of margin on a machine where a run without it collapsed one time in two. We chose the margin. The first block, which all replicas of a new cluster make at once, probably trips it for the whole of such a short run.
