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
