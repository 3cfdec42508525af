# Rewriting the log into blocks

**The problem.** Rewriting took 31% of all CPU on `real-fleet`: about 250 ns a record on each of three replicas. Each batch was decoded into a table, copied into a page, sorted by time,
copied again, sorted by sensor, gathered a value at a time, hashed again, and scanned for bounds. Each long run was also compressed with zstd, mostly in vain, and each block was decoded again for its index.

[The second format of block](the-second-block-format.md) has a later profile, and what has changed since.

**The roofline.** A record is 25 bytes in the log and 15 in a block. The kernel must copy both, and find and later free a page for every 270 records. Packing alone takes 2.6 ns in a program
that chooses no predictor. The goal was 25 ns on each replica, kernel included. **It is missed;** the table below shows where the time goes.

**The design.** The format did not change, so 0.6.0 can read new blocks and nothing is negotiated.

- A streak goes straight into its sensor's queue: one copy of its values, and a check that its three lines go straight on. A steady sensor is one piece, and its six plain columns are never written out.
- A slice still has the next *n* records in the order of a range. Its end is found by halving a span of instants over the queues. Only a sensor whose own records came out of order is sorted.
- Slices are packed as soon as they are whole, so about 700 kB wait at a time. An archive's overlapping batches are taken in passes, as before.
- A column whose values lie within 26 bits is worked on in 32-bit lanes, and packed in pairs. Second differences are not tried if first ones are already wider than the values.
- A slice's digest is the sum of its batches' digests, less that of the few records that stay behind.
- zstd is tried for a sensor's first long run in a block. If it loses, it rests for fifteen runs, or until the packed size changes by an eighth.
- An index's totals are added up while each run is unpacked, and kept until the index is due. Bounds come from them. After a restart the same code adds up decoded runs, and gives the same bytes.
- The file goes out through a buffer of 256 kB.

**Figures.** These are nanoseconds a record on each replica: `perf` samples of the `upkeep` threads in `bench scenarios/real-fleet.toml --groups 1`, on three cores. The machine's load was about 100, so every core
shared its caches with a compiler. Each column is one run, and one program gave totals from 82 to 118.

| Part | First version | With kept widths, packing in pairs, an inlined queue and a prefetch |
|---|---|---|
| Streaks into queues | 14 | 8 |
| Packing | 14 | 8 |
| Copies, with rows into columns | 12 | 10 |
| Totals | 9 | 6 |
| Checking batches again, checksums and digests | 6 | 6 |
| Finding slices' ends; tries of zstd | 5 | 5 |
| The heap, and all else | 15 | 13 |
| The kernel | 26 | 26 |
| All | 101 | 82 |

So the kernel alone took the whole goal there, and much of the rest is misses of the cache. Prefetching the totals, the end of the slice and the next band's tiles then gave 94 against 118 in one pair of runs,
though parts that it does not touch also differed by a tenth. On `tidewater` with rewriting, one pair of runs gave 152 before this design and 61 with it, of which 23 are the kernel's. A quiet machine has not been measured.

**Reads** share the new columns. Narrow values are unpacked in 32-bit lanes, and a summary takes a run's columns with no table between: every sensor of a group in 100 windows
(`storage-bench past --seconds 20 --period 4`) took 250, 306 and 251 ms, against 387, 598 and 539 in turn. A range is sorted slice by slice, in the cache: a second of all sensors took 36, 30 and 35 ms,
against 33, 44 and 47, which is within that machine's noise. Both are far from 200 M records a second. A range still goes through a table, a sort by time and an encoding of 60 bytes a record.

**Sizes** are the same to the byte on sixteen real recordings (`storage-bench files`).

**Options that were not built.**

| Option | Why not |
|---|---|
| A new coding, with one width for a column and no predictors | It would save most of the packing. But blocks would be larger, and every peer would have to know it first. |
| Dropping zstd | It stays wherever it wins by 5%, as before, since blocks were not to grow. Such data still pays for it in full. |
| Recycling expired blocks' files | Under a real retention an expired file left the kernel's cache days ago, so this would help only a benchmark. A read of a removed file must also still succeed. |
| Keeping the whole log in memory | 24 MB on each of 300 nodes. |
| Slicing batches as they become final, while they are still in memory | It would save reading, checksumming and checking them again, about 12 ns. A half-built block would then outlive its job, and have to follow expiry, holds and repairs. It is the next step. |

**Wrong guesses.** Records that share a slice's last stamp were first divided by sensor alone, since pictures and digests allow that. But a page of a range may end with any slice, so ranges lost records
with a logical count; the random histories found it. Packing was estimated at 5 ns and took 14: most of it was finding each frame's width, four times over. Keeping the widths, and placing pairs with vector shifts, made it 8.

**Costs.** Totals wait in memory for their index: by estimate 2.5 MB at most for 400 sensors, and the cache drops them past 32 MB. A block of this release may differ from 0.6.0's of the same records,
in the order of its layouts or where its slices end, so during an upgrade one does not stand in for the other by name; repair then takes the peer's span. The block's digest is no longer worked out afresh from
the queued records, though their count is checked against it.
