# The cost of a record in the gateway

One thread has to take 2,000 sensors at 1,000 records a second, so the aim was about 25 ns a record.

## The first design

The usual record is the next number of its sensor, later than the last, above the seal and not ahead of the clock. That was five
comparisons, and then a write to eleven columns. Everything else took one general path, so each rule is written once.

Retries were the design problem. A ring of recent records for each sensor would cost every record another cache line. Instead
each row of a batch points to its sensor's row before it, which is a sequential write, and a duplicate walks that chain. The
chain is only a cache: past 64 steps the key is looked up at a replica. Acked batches are kept for it only where duplicates
have been seen in the last minute.

It measured 14 ns on warm caches, and tuning there was the wrong guess. In a running cluster the gateway sleeps between rounds
while other processes use its core, and the same function took 49. Cutting the sensor's state to two cache lines made that 37.
On real paths, where most records are overtaken, every one took the general path through three blocks of the heap, and the whole
process spent 390 ns a record. Only 20 groups fitted the machine.

## Less memory for each record

| Change | Why |
|---|---|
| A **window** of eight numbers in front of the stamper | It takes stragglers, and sensors that are late every time, in the sensor's one cache line. The stamper catches up only at a loss or a duplicate. A test holds the two to the same verdicts. |
| A trusted clock is sampled once in 34 ms | Its tracker was the second line. That is as often as a slow sensor reports, which the tracker had to manage anyway. |
| A batch is kept as **runs** | Sensors in step differ only in their values: 28 bytes a record in place of 92. Columns are made when needed, in one table that all groups share. |
| A **frame** is judged at once | Runs alone took 37 ns only to 25, where we had expected 5. Two hundred instructions a record are not free on a shared core. |
| Sensors in no order are fetched 64 at a time | Each is a miss, and they can be waited for together. |
| The socket reads a batch where it lies | It was copied into a cold buffer for each replica. |

A run could have held the chain's link too. We kept a link for each row, since one odd record would have split its run in
every later round.

## Measurements

Tidewater at full size for 4 s, one profiled run each, on 32 shared cores. Nanoseconds a record, from each function's share of
the gateways' samples. The same build differed by 10% from one run to the next.

| Version | Judging and keeping | Kernel | Simulated sensors | All | Cores |
|---|---|---|---|---|---|
| Columns (e23a189) | 39 | 67 | 21 | 168 | 6.7 |
| Window and runs (890bfc6) | 27 | 67 | 16 | 149 | 6.0 |
| Frames (abe8367), and cheaper simulated sensors | 15 | 67 | 8 | 131 | 5.2 |

Sending without a copy (ba1da2d) then gave 5.6 cores against 6.0 and 6.1, on a slower day. On real paths at 50 groups,
judging takes about 70 ns and the whole process 305.

We had hoped to make the process several times cheaper, and only the judging is. Half is now the kernel: 5,000 sends and 2,500
wake-ups a second for each gateway. Sleeping through acks until the next round would save about 0.75 cores by our estimate. We did not build
it, since a read that is not asked ahead would wait up to a millisecond more, for a gain that only a crowded machine sees.

We also kept regular batches from being cut just before an awaited one. On real paths at 5 groups the p99 of the seal went from
31.2 to 31.1 ms, which is within the noise.

Two costs grew with the number of sensors and not of records. Finding the slowest sensor scanned them all in every turn; it now
stops at the first that settles the seal. The report of clocks fitted every sensor's line at once, each second, on the thread
that seals; it now takes a hundred at a time. Both were found by reading, after 20,000 slow sensors saturated a gateway.

## After calm turns, one-pass blocks and runs of verdicts

`bench_run` on 32 AMD cores, 6 s a run, three alternate runs. CPU is in ns a record, and p99 in ms. The first round's host was withholding CPU.

| Work | 0.8.0 | fa6f6ec0 |
|---|---|---|
| `real-fleet`, 55 groups: CPU | 1,402, 1,295, 1,186 | 1,149, 1,011, 998 |
| The same: p99 | 1,640 with 47 reads refused, 16.2, 13.1 | 11.5, 6.7, 6.8 |
| `control-room`: CPU | 3,923, 3,596, 3,629 | 3,280, 2,953, 3,015 |
| `wide-area`: CPU | 3,500, 3,199, 3,102 | 3,525, 3,292, 3,360 |
| `tidewater`, 100 groups: CPU; p99 | | 654, 602, 608; 19.4, 12.5, 13.7 |

The floor at 55 groups took 311, 305 and 287 ns, if its start is counted too, with a p99 of 3.5, 3.2 and 2.8.
So the fleet costs 0.82 of 0.8.0's CPU, and the aim is 0.55. `wide-area` gained nothing, and may have lost 4%, though its gateway alone is cheaper.

An hour earlier, at 1429a941 and with 8 s a run:

| Work | CPU | p99 |
|---|---|---|
| `real-fleet`, 55 groups (0.8.0: 1,275, 1,140, 1,162; p99 14.3, 11.1, 11.7) | 979, 986, 1,011 | 6.4, 6.4, 7.0 |
| 75 groups | 1,058, 1,002, 998 | It collapsed; 9.8, 10.4 |
| With pairs, 40 groups | 1,519, 1,554, 1,597 | 5.8, 6.1, 6.7 |

| Stage, by separate profiles on crowded cores | Now | Budget |
|---|---|---|
| [Replicas' turns](a-calm-turn.md) | 190 | 80 |
| Their checks, keys and pictures | 70 | 45 |
| [Rewriting and hashing](cheap-blocks.md) | 260 | 150 |
| [The gateway's records; its turns](one-copy-and-runs-of-verdicts.md) | 65; 70 | 40; 30 |
| The kernel | 165 | 160 |

**Link-time optimisation gained nothing:** 1,168, 1,132 and 1,161 with it, against 1,430, 1,079 and 1,103 without. The 1,430 was a new machine's first run, which stayed seconds behind at three quarters of the cores. We suspect the cost of first touching a virtual machine's memory, and have not shown it.

## After rewriting from memory, and a cheaper simulator

[Performance](../docs/performance.md#on-one-machine) has the runs of 2c2e6b24. The fleet costs about 890 ns on a quiet AMD machine, of which the nodes take 590, the gateways 258 and the readers 42. **That is three times the floor, and the budget of 590 is missed.**
The script that was to print 0.8.0's figures in that sitting failed on a key that the release lacks, so the ratio of about 0.72 is across two sittings.

| Stage, by separate profiles on crowded Intel cores, where the whole took 813 before | Before | Now | Budget |
|---|---|---|---|
| [Replicas' turns, checks, keys and pictures](a-calm-turn.md#what-a-cold-turn-waits-for) | 191 | 184 | 125 |
| [Rewriting and hashing](rewriting-from-memory.md) | 265 | About 195 | 150 |
| [The gateway's records and turns](a-place-for-each-record.md) | 153 | 143 | 70 |
| Simulated sensors | 69 | 35 | 50 |
| The kernel, on the live path | 150 | 150 | 160 |

The next designs were each built and taken back: a replica that fetches its block gained under 2%, and a place for each run in the open batch lost. A turn's cost is its cold code and data, so what is left is fewer turns, at the price of lag.
