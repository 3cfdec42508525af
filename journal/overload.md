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

## Analysts beside a live reader

Every reader's loop used to take real-time priority, so an analyst merging a range could hold up a node on the same core. Now
a loop takes it only after a live read. `scenarios/history-reads.toml` at 10 groups, three runs each, alternating:

| | Live p50, ms | Live p99, ms |
|---|---|---|
| No analysts | 1.88, 1.84, 1.88 | 2.8, 3.1, 3.2 |
| Analysts, all loops real-time | 2.10, 2.11, 1.88 | 4.3, 3.8, 5.2 |
| Analysts, at ordinary priority | 1.90, 1.88, 1.69 | 3.0, 4.5, 4.7 |

The median is back to the quiet run's. The tail is no clear gain, and at up to 1.5 times the quiet one's it misses the goal of 1.2.
