# Syncing a batch

## The problem

Every batch is synced at three replicas before it counts, so on a real disk the sync is most of the answer lag. The floor
writes with `O_DIRECT` into a file that it has filled beforehand, on its only thread. Our first version did the opposite on
all three counts. Which of them matter?

The disk was one virtual ext4 volume without a journal, shared with compiles, which stalled it for up to 400 ms. Medians and
CPU times are fair evidence below. The p99s mostly show who met a stall.

## Direct or buffered; reserved or filled

`bench/io/disk_paths.cpp` in f3f9f7f: each log takes 10.5 KB a millisecond and calls `fdatasync`. One run each.

| Write | 3 logs, p50 ms | 12 logs, p50 ms | 12 logs, CPU µs a batch |
|---|---|---|---|
| Buffered, appended | 0.47 | 0.90 | 133 |
| Buffered, into space from `fallocate` | 0.42 | 0.84 | 128 |
| Buffered, over zeros already written | 0.27 | 0.49 | 97 |
| Direct, into space from `fallocate` | 0.35 | 0.76 | 116 |
| Direct, over zeros already written | 0.24 | 0.53 | 84 |

We expected direct writes to win and `fallocate` to be enough. Neither is so. Reserved space is marked unwritten, so each
sync must write the file's metadata too, and is hardly quicker than appending. Direct writes gain nothing once that is
fixed, and would cost padding to whole blocks and the page cache's copy of recent history. So writes are buffered.

## In the product

4bfc280 has both remaining choices behind switches. `bench` with 4 groups for 4 s and no retention, three alternating rounds:

| Sync runs on | New segments | Answer lag p50 ms | p99 ms | Cores | False evictions |
|---|---|---|---|---|---|
| its own thread | reserved | 2.33, 3.93, 1.66 | 6.9, 95, 5.4 | 6.2, 6.5, 5.4 | 15, 65, 13 |
| its own thread | filled | 1.77, 2.33, 1.52 | 7.3, 21, 4.8 | 5.7, 5.9, 5.0 | 18, 45, 9 |
| the network thread | reserved | 1.78, 2.90, 1.57 | 6.2, 15, 5.5 | 4.5, 4.9, 4.2 | 4, 7, 2 |
| the network thread | filled | 1.76, 1.71, 1.50 | 9.7, 5.6, 4.7 | 4.4, 4.5, 3.9 | 12, 5, 9 |

**Filling stays.** It writes a new segment twice, but segments are reused, so only a growing log pays. Three more pairs of 8 s
agreed: p50 1.60, 1.97 and 1.80 ms filled, against 1.82, 1.96 and 3.57.

**The sync runs on the network thread while the disk is quick.** We had planned it on a thread of its own, so that a slow disk
could not deafen a node. But the two hand-overs cost a quarter of all the CPU, and a replica that is syncing has nothing to tell
a live reader anyway. What a thread does buy is a node that still serves history and says what is wrong while its disk crawls. So the
lane moves to a thread when its jobs average over 2 ms, and back under 1 ms. After an inline sync the loop reads its sockets before
it judges anyone, as it does after a pause.

The price: a disk that hangs outright, with no warning, makes its node look paused instead of failed. It is evicted, and later
replaced, all the same.

## Against the floor

The goal was a p99 within 1.3 times the floor's on the same disk. **We missed it.** Four groups for 6 s, alternating, both with
real-time priority, just after batches on demand came in (9a7b65d):

| | p50 ms | p99 ms |
|---|---|---|
| Product, answer lag | 1.83, 1.95, 2.19 | 28, 31, 11 |
| Floor, all three replicas | 0.86, 0.97, 0.82 | 5.5, 9.4, 2.6 |

About 0.7 ms of the product's figure is the wait for a seal, which the floor leaves out. The tail is the disk's. Tracing one
node showed each replica replacing its base file every 230 ms (retention was 2 s), at 5 to 11 ms a time, and the log's own
syncs reaching 4 to 6 ms about as often. All twelve nodes shared the one disk. That is the best suspect, and is not proven.

Four groups were too few: the goal is for as many as the disk holds. At 10 groups the disk is the limit, and a batch every 3 or 4 ms
needs a third of the floor's syncs. The ratio was then 1.0, 1.2, 1.2 and 1.4 in four pairs of runs, and 1.2 in one at 16 groups.
