# Rewriting from memory, and fetching a peer's block

**The problem.** After [cheap blocks](cheap-blocks.md), rewriting and hashing still cost about 260 ns a record for three copies on `real-fleet`, on an AMD machine. The budget is 150, and the aim was 120.

**The outcome.** **The budget is missed.** Rewriting costs 0.68 to 0.75 of what it did, which would be about 185 ns on that machine, and the whole fleet's CPU fell by 9 to 11%. No stored format changed.
The design in which a replica fetches its peers' block was built and ran in a cluster. It saved under 2% more, so each replica still rewrites.

## Method

The machine is a virtual Xeon at 2.5 GHz, beside compilers that kept the other thread of each core busy. Variants ran **at the same time on the same cores,** so compare figures only within a row. "Before" is 7a733b94.
The AMD machine has no AVX-512. So rows marked AVX2 ran a copy of the program that was made to see none. Nothing here was profiled on AMD.

- The **cluster** is `bench` with four groups for each variant, on four cores, for 16 s, with files in memory and the chains and the range reader scaled down. Streaks had three to seven records. The figure is `perf`'s samples of the `upkeep` threads, for three copies. "After" is 4ff4a8ad.
- The **replay** is `storage-bench --period 10 rewrite`, for one replica, with an index and no scrubber. Its reading back was always warm, so it gains less than the cluster.

| The cluster, ns a record | Upkeep before | After | All CPU before | After | p99 before, ms | After |
|---|---|---|---|---|---|---|
| `real-fleet`, AVX2 | 350 | 249 | 1,155 | 1,036 | 4.6 | 4.7 |
| `real-fleet`, AVX-512 | 284 | 213 | 1,066 | 975 | 4.7 | 4.7 |
| `tidewater` with rewriting, AVX2 | 294 | 199 | 875 | 775 | 2.3 | 2.3 |
| `wide-area`, three groups, overloaded | 703 | 225 | 2,477 | 1,995 | 1,040 | 172 |

Each row is one run. "After" also has that hour's other changes, which moved the live threads' samples by under 1% in the first three rows. Earlier builds had upkeep at 0.73 to 0.86 of before, in four runs. In the last row, rewriting may have been behind.

| The replay, AVX2, three runs | Before | After |
|---|---|---|
| `fleet` | 93, 88, 90 | 72, 63, 67 |
| `smooth` | 93, 95, 84 | 70, 68, 63 |
| `rounded stamps` | 100, 102, 99 | 78, 78, 76 |
| `jittered stamps` | 142, 138, 148 | 117, 108, 113 |
| `overtaken` | 90, 87, 79 | 56, 61, 52 |
| `reordered` | 182, 193, 185 | 160, 163, 144 |
| `sampled values` | 193, 205, 204 | 162, 160, 164 |
| `slow sensors` | 229, 220, 212 | 186, 196, 197 |

The replay's files keep their names, but for `smooth` and `sampled values`, whose channels cross zero. Those are no larger. All 26 real recordings keep their sizes to the byte.

## What changed

The changes were made together. Each one's gain is read from the profiles of its own functions, in ns for three copies, and is good to about a fifth.

| Change | Before | After |
|---|---|---|
| Batches stay in memory until they are rewritten, and the scrubber takes a sample of new blocks: the kernel's share, and checksums | 68 + 17 | 36 + 9 |
| Values stay in their batches, and are fetched a run ahead of packing. A streak is compared with its sensor's last in two vectors. | 40 | 30 |
| A straggler's piece is merged back. Before, it made its sensor list and sort every time in the block. This showed only under overload. | 38 | 1 |
| Channels of up to four bytes are packed in 32-bit lanes, where they lie; with AVX2, for one copy | 15 | 7 |
| Floats' bounds are compared as floats | 11 | 7 |
| The hash: a run's first word is mixed once, and with AVX-512 no chain waits for another's register | 46 | 32 |
| `vzeroupper` after a checksum, which GCC 12 had left out. SSE code stalled after each long one, on Intel, in every process. | 8 | 1 |
| Each write of a block ends on a multiple of 256 kB. These are the replay's `fleet` on ext4, for one copy. It gains nothing in memory. | 58, 57, 59 | 56, 55, 55 |
| A product in six instructions of AVX2, for seven | Level on Intel, where one of them counts twice | Perhaps a tenth of the hash on AMD; not timed |

**The costs.** A busy node's heap is about 40 MB in place of 21. A batch is not checked again while it waits in memory, for about 2 s, so a stray bit there spoils that replica's block, as one in the rewriter's own memory always could.
Eleven new blocks in twelve are first read from the disk by the next pass, and no longer within seconds. The log was never kept for that check, so it only decided how soon a peer's copy was fetched.

**The scrubber's passes** had a larger cost, which no benchmark shows. With over 20 GB of history they hardly rested, and so read five times as much as was written. They now take an eighth of the time.

**Why keeping batches now pays,** where it was level before. Rewriting no longer has 11 MB of queues of its own. A frame's memory was half as large again as the frame, and is now cut to fit: 64 MB became 50. And only a batch's bytes are kept, since its view's small allocations cost the live thread 9 ns in `malloc`.

## The roofline

For one copy of a record of 25 bytes, which takes 16 in a block. The least is from small programs on the same busy cores.

| Stage | The least, ns | Now, with AVX2 | What bounds it |
|---|---|---|---|
| Hashing | 7 with AVX-512; about 16 with AVX2 | 20 | 32 products of 64 bits. Digests must keep their values. |
| The kernel: new pages, a copy, and freeing them | 7 to 9 | 11 | 1,700 to 2,300 ns for each page of 256 records |
| Packing, and totals | 7 | 15 | About 25 vector instructions a row |
| Streaks, and fetching values | 3 | 10 | Half a line of the cache from memory, once |
| Checksums of pages, tiles and strips; two copies | 3 | 5 | The format has three levels. |
| Slices, allocation and the rest | 2 | About 15 | About 7,000 allocations for a block |

So three rewriters cannot take much under 115 ns with AVX2 on such cores, and hashing is two fifths of that.

## Fetching the block

Commit 149509d3 has this design, with its model, and 5d676807 reverts it. For each span, two replicas rewrite and offer the third a name, with a checksum of the totals and the checkpoint. It fetches the block only if both offers agree, so two machines have each made those bytes from their own logs. If none come by the time that its log has grown by a block, it rewrites for itself. The roles change with each block.

| `real-fleet`, AVX2, three runs, ns a record | Each rewrites | Two rewrite |
|---|---|---|
| The `upkeep` threads | 265, 246, 250 | 204, 193, 192 |
| The live threads' time in the kernel | 177, 172, 174 | 194, 194, 192 |
| Reads of the log, in the kernel | 4, 4, 4 | 15, 15, 16 |
| **All CPU** | **1,089, 1,045, 1,021** | **1,069, 1,028, 1,005** |
| The p99, ms | 4.9, 4.8, 4.0 | 4.9, 4.7, 4.2 |
| A node's heap, MB | 39 | 50 |

It saves 1.6 to 1.8%. The third row is probably the fetcher's longer log outgrowing the batches in memory, and without it the saving would be near 3%.
But it sends a fifth more bytes into each group, between sites too, and the AMD machine's kernel costs twice as much beside its arithmetic. In one run with the cores full, it saved nothing, probably as peers that are behind make no offers in time.
The checker found no wrong answer. The design had no test of its own, and was not run in the simulator or under faults.

## Tried or measured, and not taken

| Option | Result |
|---|---|
| Turn rows into the hash's columns with no copy between | Level with AVX2, and 5% of the hash with AVX-512 |
| Write a new block over an expired one | A page takes 1,280 ns in place of 2,330 in memory, and 1,550 in place of 2,000 on ext4 with a cold cache. That is up to 12 ns. It needs a way to know that no reader or hard link has the old file, and a minute's worth of spares. |
| Map the log | 400 ns a page in place of 700. Keeping the batches does better, with no signal for a disk's error. |

**The next design to try:** two replicas hash, and the third packs with their slices' digests, and checks that its block gets their name. That needs the offers above but no transfer, and would save about 23 ns with AVX2.

**A wrong guess.** Cold memory was thought to be most of the cost. With both copies through it gone, gathering first took as long as before: its 135 instructions a streak, and stores that missed the cache, were the cost.
