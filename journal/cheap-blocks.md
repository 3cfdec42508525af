# Cheap blocks

**The problem.** Rewriting and hashing cost about 330 ns a record for three copies on `real-fleet`, on an AMD machine. The budget is 150. [Tuning](the-second-block-format.md) had gained 6%.

[Rewriting from memory](rewriting-from-memory.md) came later, and has both designs in a running cluster.

**The outcome.** **The budget is missed.** Each replica still rewrites, in a new order, and nothing is hashed on the live path. That costs 0.76 to 0.84 of what it did, which would be about 260 ns.
Two fifths of what is left is the kernel's. One rewriter would not meet the budget either, as a fetched block is still written, scrubbed and freed three times.

## Method

The machine is a virtual AMD EPYC with AVX-512, beside compilers at a load of 50 or more on 32 cores. One program's times varied by half, so variants ran **at the same time on the same cores.** Compare figures only within a row. Nothing ran on a quiet machine, or with more than two groups.

- The **cluster** is `bench scenarios/real-fleet.toml --seconds 12` with one or two groups, and files in memory. The figure is `perf`'s samples of the `upkeep` threads, which include the scrubber, and of hashing on the live threads. Streaks had about four records. "Before" is 88911802, which writes the first format.
- The **replay** is `storage-bench --period 10 rewrite`, for one replica, with no scrubber. Its "before" writes the second format, and hashes each batch just after reading it back, which is cheaper than the live path was.

## Each replica rewrites

| Change | Why |
|---|---|
| Gather the whole block by sensor, cut all its slices, and then write a sensor at a time | A sensor's totals and packed runs stay in the cache. Before, each slice met them cold, and all the packed slices were copied again into bands. |
| Hash each run as it is packed | There is no second hash of what stays behind a slice's end, and none on the live path. |
| A queue keeps how its last piece would go on beside its own size | A steady streak touches two lines of state, and its values. |
| Times that are out of order are sorted once, by dealing them into buckets; and jittered times are listed | Before, each record was moved into place in cold memory, and jitter made a piece of every two records. |
| The scrubber reads large steps straight into its buffer | One copy less |

| ns a record | Before | After |
|---|---|---|
| The cluster, two groups, three copies | 360, 386 | 286, 325 |
| The cluster, one group | 396, 402, 410 | 313, 306, 322 |
| Of that, the kernel's | 124, 120, 122 | 130, 125, 126 |
| The p99 of answer lag in those runs, ms | 4.5, 4.7, 4.5 | 4.6, 4.6, 4.5 |
| The replay: `fleet`, with batches of 10 ms; of 4 ms | 59; 49 | 50; 44 |
| The replay: `smooth` | 54 | 51 |
| The replay: `rounded stamps`; `sampled values` | 92; 117 | 73; 115 |
| The replay: `jittered stamps`; `reordered`; `slow sensors` | 101; 166; 166 | 64; 138; 115 |

The last two rows have the change to untidy times, and the others do not. By itself it took `reordered` from 173 to 138, and `jittered stamps` from 100 to 64, though an earlier form of it had left that level. The other kinds took 3 to 5% more with it, which is within the noise.

The replay's files have the names that they had, but for `fleet` with batches of 4 ms, where they have the same size. The order in which runs try planes has changed, and so may that of a block's layouts.

**The costs.** The first digest of a recent instant hashes up to 24 MB of the log on a worker. An archive's block ends by its records and values, and no longer by its packed size, so one that packs well makes more blocks. A short retention, an archive and a group that may still have a replica of 0.8.0 hash a rewritten record twice.
The nodes' `scan` threads took a tenth more in the runs with one group, and the same with two. The cause was not sought; the longer slices of the second format may be it.

### Where the time goes now

From the second run with two groups, for three copies.

| Stage | ns | What bounds it |
|---|---|---|
| The kernel: writing the block into new pages, and freeing them | About 70 | 16 bytes a record, in pages of 4 kB |
| The kernel: reading the log back, and the scrubber's reading | About 50 | 46 bytes a record, from cold memory |
| The kernel: being preempted, and the rest | About 15 | |
| Gathering streaks | 42 | 150 instructions a streak, and writes to cold memory. Longer streaks cut it. |
| Packing, and trying planes | 36 | |
| Hashing, with fetching the run | 28 | 36 products a record |
| Checksums: the log, pages, tiles, strips and the scrubber's | 17 | |
| Totals and bounds | 14 | |
| Allocating and copying | 22 | |
| Finding slices' ends and runs, and the rest | 31 | |

### Tried, and not taken

| Option | Result |
|---|---|
| Keep batches in memory until they are rewritten, apart from the recent ones, and check each before use | Upkeep took 246, 235 and 239 ns against 275, 246 and 264. But the live threads took 6 to 40 more, the whole was level, and a node took 90 MB in place of 48. |
| Huge pages for the heaps | 282 and 331 against 279 and 300 |

These were only estimated:

| Option | Gain | Why not |
|---|---|---|
| Write a new block over one that has expired | About 35 | It helps only files in memory, or a retention so short that the old pages are still cached. And a reader, an upload or a hard link may still have the old file. |
| Map the log in place of reading it | About 20 | A page that is evicted after its checksum is read again unchecked, and an error of the disk becomes a signal. |
| Do not scrub new files that are in memory | About 30 | Only a benchmark would gain. |
| A second packer, for 32-bit channels with AVX-512 | About 10 | Two packers to keep alike |

**Wrong guesses.** The new order alone gained under a tenth in the replay, where the old one keeps its state in the cache. Nor did fetching the next run ahead, at first: the compiler had dropped every call of a function that only prefetches.

## One replica rewrites

The commit "Model and time one rewriter whose peers fetch its block" has this design. **Only its rule and the work of its roles were built, and not its messages, so it never ran in a cluster.**

`model/shared_block.pml` has three replicas, one of which may spoil any block that it makes and pass any block that it checks. A replica frees its log for its own block, or for a synced one that two machines have vouched for by name. Both good machines then always keep the span (10,220 states).
The search finds a loss if one word is enough, if words for different names add up, if a machine vouches for what it has only fetched, or if the log goes before the sync.

The replay times each role in turn. A fetch is reading, TCP on loopback, checking the checksums, writing and later freeing. The fingerprint is a sum of products, in any order, of a batch that is in the cache or of a decoded block.

| ns a record, in three runs | | | |
|---|---|---|---|
| Rewriting | 36.5 | 40.6 | 61.2 |
| Fetching, at both ends | 18.8 | 22.5 | 29.6 |
| The fingerprint of hot batches | 4.9 | 5.5 | 8.1 |
| The fingerprint of a block | 10.7 | 12.0 | 18.5 |
| Scrubbing | 3.1 | 3.7 | 5.2 |
| **Each replica rewrites** | **119** | **133** | **199** |
| One rewrites, and two machines compare fingerprints | 115 | 132 | 189 |
| The same, if making the block counts as one of the two | 99 | 114 | 163 |
| Two rewrite, and the third fetches the block if they give it one name | 101 | 115 | 168 |

The last four rows are sums of the first five. Those with fingerprints are too low, since a whole check must also cover the carried records, the slices' digests and the index. And hot batches put that work back on the live path.

So **the cheapest whole proof of equality is a second rewriter:** equal records give equal bytes, and the name is their checksum. That saves about 15% of rewriting, or 3 to 4% of the fleet's CPU.
It would cost a protocol, bases that must stay aligned, and 16 bytes a record between peers. So each replica goes on rewriting. If those few percent decide whether the fleet fits, build the last row.
