# Where to compress, and how

## In the batch, in the background, or not at all

A batch has one record from each of 400 sensors. Its integer columns already cost 2 bytes a record, so what is left is noisy
floats with no earlier value to take a difference from. `storage-bench squeeze` tries byte planes and zstd on them:

| | Size | Time for 400 records |
|---|---|---|
| Not at all | 1 | |
| In the batch | 0.61 | 37 µs at the gateway, and 15 µs at each replica |
| In the background | 0.54 | 48 µs or more at each replica, on a thread that nobody waits for |

That flatters the batch, because the benchmark's sensors all read nearly the same level. A replica has about 40 µs for a batch in all, and
must decode it, so compression in the batch was never put into the product. The background gains more and costs no lag.

## Packing, or zstd

The recipe to match is differences, byte planes and zstd, over whole columns. But a picture needs one row from the middle of
every sensor's run, and with hundreds of sensors a run is only 64 records, where zstd's tables cost more than they save.

So columns are bit-packed in frames of 16, after the best of three predictors and after dropping the low bits that never change.
That last step matters: the micro-PMU files are doubles that were once floats, with 29 zero bits each. We guessed that this would match the recipe
everywhere. It beat it on phasors and lost badly on anything with few distinct values (commit 9e1f687 has packing alone). COMTRADE's
scaled integers are the plain case: as doubles they look like 52 bits of noise, but only a few hundred values occur.

Now a run of 128 records or more is tried both ways. Sizes in bytes, with our checksums, keys and table of contents, and none of those
in the recipe:

| Real file | Log | Packed alone | Better of the two | Recipe | Ratio |
|---|---|---|---|---|---|
| Seven micro-PMU events (LBNL) | 179,124 | 85,666 | 85,666 | 92,269 | 0.93 |
| `lbnl_FG_all_sags.csv` | 221,230 | 99,257 | 90,958 | 61,122 | 1.49 |
| Four C37.118 captures (ICSNPP) | 885,938 | 50,255 | 43,661 | 39,603 | 1.10 |
| `real_1999_bin` | 6,304,244 | 828,544 | 406,308 | 384,437 | 1.06 |
| `keating_1999` | 146,662 | 107,310 | 74,121 | 71,905 | 1.03 |
| `wisp_binary32` | 122,150 | 43,431 | 19,164 | 15,998 | 1.20 |
| All | | 1,214,463 | 719,878 | 665,334 | 1.08 |

The log's figure for `real_1999_bin` includes a spare segment of 4 MB. The file of sags has every time three times over, which defeats each
predictor; stamps are always packed, since a read must search them.

On these small files the log and the blocks answer alike: a picture takes 8 to 480 µs from the log and 9 to 1,950 µs from a block, and the
whole of one sensor 8 to 3,900 µs against 14 to 4,400 µs. The slow pictures are runs in planes, which must be expanded whole.

What is not measured: these files hold one to four sensors, so their runs are long. A live group of hundreds has short runs that are only
packed, and data like the scaled integers would then take about twice the recipe's size.
