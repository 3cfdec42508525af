# Overload

## The problem

Once the cores ran out for a moment, the system often stayed behind until the load stopped. On eight cores, 25 groups
need about seven. Two runs of 500 live reads there answered 84 and none, and the first rejected 14 million records as
late, because its gateways were starved past their grace.

## What kept it there

We profiled the whole machine during a collapse, and counted each kind of message every half second.

| Cause | Evidence, at 25 groups | Remedy |
|---|---|---|
| New log space queued ahead of retention | Allocating spare segments took 3.6 and 5.7 of the 8 cores in the two runs. Retention, which frees segments, queued behind them on the same lane. | One spare at a time, on another lane |
| A group that was behind was asked for more | About 35,000 read requests a second, in place of 7,500. Each late read went to two or three replicas and was repeated. | The reader's window, below |
| A slow replica was sent its batches again | 3,000 a second, each larger than usual | Resend only after a poll shows no progress |

We expected the cost of late reads to come first, since they are scans on a worker. They took half a core. Nor did
losing real-time priority matter: it hardly ever happened. The remedies were not measured apart, except that the
window alone answered all 500 in one run.

## The reader's window

Refusing reads whenever a group is late would be simple, and wrong. A gateway's grace stalls a group for half a second
on an idle machine, and those reads must wait (P6). The reader cannot tell that from an overload, and need not. A group
answers instants in order, so a read loses nothing by waiting in the reader until those 16 ms before it are answered.
That takes no estimate of the usual lag, which differs a hundredfold between datasets.

When the group moves again, the reads that its frontier has passed are late already. They go two at a time, newest
first, beside the live ones. With spare cores they are all answered. Without, the oldest run out of time and are refused
as `overloaded`, having cost the nodes nothing.

The first version had two holes, which 1,000 pictures a second found. When the *caller* fell 50 ms behind, its reads
counted as history and went round the window: 250,000 requests a second. And a held read whose wait ended was sent after
all, to learn whether it was unstable. Now reads of the past are bounded too, and a frontier that was just heard is believed.

## Results

`bench --seconds 5` after a warm-up of 5 s, on virtual machines of eight cores, where new pages are unusually costly.
No run gave a wrong answer.

| Load | Before | After |
|---|---|---|
| 25 groups, answered of 500 | 84, 0 | 500, 500; p99 294 and 63 ms |
| 27 groups, which take all the cores | | 369, 500; every record saved |
| 18 groups, 1,000 pictures a second, of 5,000 | 945, with the first window | 1,953, 2,397 |
| 18 groups, all paused for 200 ms: the worst answer | 345 ms | 323, 612, 677 ms |

The last row is no gain. At three quarters of the cores the old code also recovered within a second, and the oldest
reads now wait for the newer ones.

## What is still wrong

Past capacity the reads that are answered are not all prompt: most take more than 10 ms, since the window does not close
until a group is 16 ms behind. And a read is shed only when its wait ends. Shedding sooner would free the reader's memory, but would
refuse a `watch` that was willing to wait.

## More records than the machine can take

Past 60 million records a second, gateways rejected records that were on time, where they should have pushed back. `scenarios/overload.toml` shows that on four cores. Its first form, a burst on
300 nodes, needs a whole machine, and we have no passing run of it; the present one has nine nodes and no read-back, and so shows less.

The buffers were not at fault. A thread that is 90% busy [gives up its priority](scheduling.md), and on a full machine the gateway is the first to be. It then waited up to 0.9 s for a core, behind
nodes that had kept theirs, and they closed its stream for its silence. With `FREEZEFRAME_REALTIME=0` nothing was rejected.

| Rule | Runs that rejected on-time records |
|---|---|
| As it was | 4 of 5, from 1.2 to 14 million each |
| A thread that never sleeps gives the priority up too, even if it seldom runs (4ddfe74) | 0 of 3, and then 3 of 4 on a busier machine |
| And a gateway that is short of a core keeps it, and yields after each turn (c7f8a05) | 0 of 6 |

In those six every record had a verdict, and reads were answered again about 10 s after the burst began. They ran with the read-back, and failed only for missing some of it.
We did not repeat the run at 72 million a second. Its 90 million records with no verdict were probably a late lane that drained at 0.5 million a second once input had ended, which 0d0006c mends.

## Analysts beside a live reader

Every reader's loop used to take real-time priority, so an analyst merging a range could hold up a node on the same core. Now
a loop takes it only after a live read. `scenarios/history-reads.toml` at 10 groups, three runs each, alternating:

| | Live p50, ms | Live p99, ms |
|---|---|---|
| No analysts | 1.88, 1.84, 1.88 | 2.8, 3.1, 3.2 |
| Analysts, all loops real-time | 2.10, 2.11, 1.88 | 4.3, 3.8, 5.2 |
| Analysts, at ordinary priority | 1.90, 1.88, 1.69 | 3.0, 4.5, 4.7 |

The median is back to the quiet run's. The tail is no clear gain, and at up to 1.5 times the quiet one's it misses the goal of 1.2.
