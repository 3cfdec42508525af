# The second format of block, and cheaper rewriting

**The problem.** Rewriting and hashing take over a quarter of all CPU on `real-fleet`: about 260 ns a record for three copies on the Intel machine used here, and 332 on an AMD one. The budget is 150 on the AMD one.
And a scan is 17 times slower than ClickHouse's, because a node decodes what it could send. The plan was one new format for both: wide lanes to pack cheaply, and a page and a checksum for each channel.

**The outcome.** **The budget is missed.** Rewriting is 6% cheaper in a running cluster and 10 to 20% in a replay, and decoding takes a sixth to two fifths less, with no change of format.
A new format does not make rewriting cheaper. One for scans is in the product; see [what is left](#what-is-left).

## Method

The machine is a virtual Xeon with AVX-512, at a load of 50 to 150 on 32 cores. One program's times varied by two fifths, so variants ran **at the same time on one core,** on three cores at once, by CPU time. Compare figures only within a row.

- The **replay** takes ten seconds of one group's real log from `real-fleet`, 4 M records. It hashes them in the edge's steps, rewrites them from a log in memory files, and reads the blocks.
  Three batches are joined into one, which gives streaks of 11 records in place of 4, as a period of 10 ms would. Its *noisy* values are the scenario's. Its *smooth* ones are slow curves with a little noise, and half of them are angles.
- The **cluster** is `bench scenarios/real-fleet.toml --groups 1`, twice at once on three cores, with `perf` samples of the `upkeep` threads, which include the scrubber.

The replay and the test of orders below are `benchmarks/storage/sketches/` in the commit "Write blocks with a page and a checksum for each channel". Nothing was timed on AMD, without AVX-512, or on a quiet machine.

## Where the time goes

Nanoseconds a record on each replica, by call graphs of the replay, with the first two changes below already made. The least is an estimate for this machine, from counts of instructions and bytes.

| Stage | ns | The least |
|---|---|---|
| Hashing, on the live path | 12; 17 to 20 in the cluster | 6 |
| Reading the log back: the kernel's copy, and the checksum | 9 | 2, to touch the values once |
| Streaks into queues | 5.5; 8 to 10 in the cluster | 0 |
| Finding slices' ends, and taking runs from queues | 5.7 | 0 |
| Hashing the records that stay behind a slice's end, a second time | 2.2 | 0 |
| Packing | 12.4 | 3 |
| Totals | 5.7 | 1.5 |
| Bands, their checksums, and bounds | 4.9 | 1 |
| The kernel: writing the file, and later freeing it | 9.7 | 9 |
| The index | 1.7 | 0.5 |
| All | 69 | 23 |

So three replicas need about 70 ns at the least, and not 33. The hash is 36 products of 64 bits for each record, which keep both vector ports busy for 15 cycles, and the kernel's share depends only on the bytes.
Packing, which a new format could change, is under a fifth of the whole.

## What changed

| Change | Gain alone, in the replay |
|---|---|
| The packer makes two passes over a run in place of five | 0.4 to 5 ns in three pairs; 10.6 to 8.8 for its own function in the cluster |
| A lost try of zstd counts for all alike runs of the block, and each loss makes the rest longer. Before, every fast sensor's first run was tried. | 0.5 to 5 ns; 2.7 to 0.6 for zstd's main function in the cluster |
| An entry of the log is read into memory that is not cleared | 1 ns, by the profile |
| Angles are fetched a chunk at a time for their sines | 5 to 7 ns on smooth values, and nothing on the scenario's |
| Narrow frames are unpacked by permuting words, predictions are undone in the same pass, and the reader is not copied whole | All of the gain in decoding below |

| Three runs of each | Before | After | The second format |
|---|---|---|---|
| Rewriting noisy values, ns | 77, 83, 84 | 68, 70, 73 | 70, 73, 75 |
| Rewriting smooth values, ns | 83, 83, 92 | 69, 72, 72 | 67, 68, 70 |
| Rewriting in the cluster, ns | 89, 94, 95 | 84, 86, 90 | |
| Decoding noisy values, ns | 9.9, 10.2, 11.1 | 5.9, 7.0, 9.1 | 4.6, 5.1, 5.6 |
| Decoding smooth values, ns | 13.5, 14.2, 16.3 | 11.4, 11.7, 13.4 | 9.0, 9.7, 11.9 |
| Decoding one noisy channel, ns | 4.9, 5.3, 5.3 | 3.0, 3.2, 4.0 | 1.7, 2.2, 2.4 |
| A warm picture of 400 noisy sensors, µs | 823, 860, 992 | 771, 826, 894 | 860, 897, 979 |
| The same, smooth | 774, 786, 931 | 714, 768, 897 | 739, 835, 928 |
| Bytes a record, noisy; smooth | 16.10; 8.84 | The same | 15.52; 8.27 |

The whole cluster's CPU fell by 0 to 2%. The replay's blocks and index have the names that they had, and so do the golden files. 600,000 random runs packed to the same bytes as before, at all three widths of vector.
Eighteen real recordings keep their sizes to the byte. **The cost:** a sensor that would gain from planes can now be passed over while others of its layout and size lose, and its block then differs from 0.8.0's.

## Options that were tried, and not taken

| Option | Result | Why not |
|---|---|---|
| Keep the log's batches in memory until they are rewritten: `recent_bytes` at 26 MB | Rewriting took 79, 84 and 85 ns in the cluster, against 87, 93 and 92. The cluster's CPU fell by 7 to 10%, but mostly as the checker's reads no longer touched the log. | A node took 88 to 100 MB in place of 45, which is 13 GB more for the fleet, to save about 2% of its CPU. Recent ranges also move to the network thread. |
| Slices of 128 records in the first format | 2 to 7 ns, and 5.5% of the size | Pictures took a sixth longer. The second format has them, as it can skip to a channel. |
| Interleave the hash's eight chains step by step | 11.7, 12.2, 12.8 against 11.2, 12.0, 13.1 | No gain. The ports are full already. |
| XXH3 with AVX-512 | A quarter quicker alone, so about 0.6 ns | Not worth a third copy |

These were only estimated:

| Option | Estimate |
|---|---|
| Slice batches as they become final | The 7 ns of the first row above, for 12 MB of packed blocks in place of 44. But a block would be built two blocks ahead of the base, and would have to follow expiry, holds and repairs. |
| Hash only while rewriting | 6 to 12 ns, as runs are long. Checkpoints in the log would lose their digests, which is a change of format, and a short retention must still hash. |
| Cut all the slices first, and then pack a sensor at a time straight into the file | 5 ns, for a new writer. A block could no longer end early by its packed size. |

All three together would leave about 50 ns on each replica, or 150 for three on this machine, which is about 190 on the AMD one. **So one rewriter whose peers fetch its block is the next design to try.**

## The second format

**Wide lanes need no new coding.** That was the wrong guess. Eight values of a frame start on a byte, so two permutations and two shifts unpack them at any width up to 32.
Lanes that each keep their own words would waste about 8% on a run of 129 values, and one width for a page would lose the frames' fit to bursts. So the predictors, the waveform and the planes all stay.

**The order of pages** is the real choice. These are the kernel's reads alone, for a block of 400 sensors, 8 slices and 6 channels on ext4, in µs: the median of three runs, warm and (cold).

| Order in the file | A picture | One sensor | One channel of all |
|---|---|---|---|
| **Sensor, slice, channel,** as today | 450 (3,430) | 4 (89) | 1,139 (3,427) |
| Sensor, channel, slice | 1,592 (4,050) | 4 (68) | 546 (2,969) |
| Channel, sensor, slice | 1,592 (3,631) | 10 (81) | 210 (611) |
| Slice, channel, sensor | 155 (624) | 51 (361) | 229 (651) |

One page for a sensor's channel in the whole block, which the two middle rows are, makes a picture's reads three and a half times slower. The last row wins two reads by far, but makes one sensor's reads twelve times slower, and four times when cold.
Today's order makes nothing worse, and one channel still costs a node under 3 ns a record to read. So it was kept. **The last row becomes the better one once old blocks are merged into files by sensor,** and should be weighed again then.

A run has a head, with its keys, a list of its pages' sizes and checksums, and a checksum of its own. The pages follow. A run says which format it has, so strips and scans can mix the two.
Small runs have no pages, so the real recordings grew by at most 2%, and most by 0 to 1.3%. That commit's `docs/stored-formats.md` has the bytes.

| ns a record, noisy; smooth | All channels | One channel |
|---|---|---|
| A node reads and checks tiles, and chooses ranges | 4.6; 2.8 | 4.7; 2.9 |
| A reader checks and decodes them | 6.9; 10.3 | 3.9; 3.6 |
| Bytes sent | 15.4; 8.2 | 3.4; 2.1 |

So a reader alone does 580 M noisy records a second on four of these cores, but 390 M smooth ones, against the goal of 450. With the node and a network on the same cores it would be about half of that.

## What is left

The format came back with [the scans that read it](scans-send-stored-runs.md).

With it, `unit-history` and `unit-tier` passed, with both formats in every random history that runs for some rounds. So did 120 seeds of the simulator and 45 with `--tier`; 3 M inputs of the fuzzer `stored_columns`;
and the system tests `old_data`, `repair`, `backup`, `holds`, `restore_into_old_nodes`, `tier` and `tier_restore`. The last two used the Python package of 0.8.0. The other tests of backups and tiers were not run.

1. **Decide the order of pages** together with the merged files, as above. Today one channel is sent alone, but is not read from the disk alone.
2. **Pictures are level only when warm,** and within the noise. A tile is twice as large, and cold pictures were not timed.
3. A merge wrote the first format. [It now writes the second](a-year-of-files.md).
4. **Refusal by 0.8.0 was only read from its code.** It calls a table of contents of version 2 invalid, which is not damage, so it deletes nothing. Test that with the real program, on a folder, a backup and a tier. A restore into nodes of 0.8.0 should be refused before it starts.
5. **Add a cluster to the old data.** Golden bytes now cover whole files.
6. `docs/storage.md` and `docs/sizing.md` still describe slices of 64 records. Delete the two sketches, or make the replay a command of `storage-bench`.
