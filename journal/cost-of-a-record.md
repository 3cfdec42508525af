# The cost of a record in the gateway

One thread has to take 2,000 sensors at 1,000 records a second, so the aim was about 25 ns a record.

## What the usual record does

It is the next number of its sensor, later than the last, above the seal and not ahead of the clock. That is five comparisons,
and then it is written into the columns of the open batch. Everything else (gaps, retries, causes, lifts, a stream that is not
open) fails one of those comparisons and takes one general path, so each rule is written once.

Retries were the design problem. A ring of recent records for each sensor would cost every record another cache line. Instead
each row of a batch points to its sensor's row before it, which is a sequential write, and a duplicate walks that chain. The
chain is only a cache: past 64 steps the key is looked up at a replica. Acked batches are kept for it only where duplicates
have been seen in the last minute.

At first one list of gaps served both to place a straggler's stamp and to know that its key was new. But a gap is forgotten
when the seal passes it, so every straggler that was late needed a look-up, and a key that is absent is sought all the way
back. Skipped keys are now remembered apart from the gaps.

## Measurements

A gateway's core with real nodes on one thread, 2,000 sensors in 5 groups, 24 bytes of values, on a busy 32-core machine.
"Offer" is judging and writing the rows; "all" adds seals, encoding, checksums and acks, but no system call. Nanoseconds a record.

| Version | Caches | Offer | All | Offer, tracked clocks | Offer, every pair swapped |
|---|---|---|---|---|---|
| `push_back` on eleven columns | warm | 20.4 | 36.3 | 23.2 | 85 |
| One test of capacity for all columns | warm | 14.5 | 29.5 | 15.3 | 69 |
| The same | flushed each round | 45, 52 | 78, 97 | 40, 61 | 134, 231 |
| Two cache lines a sensor, fetched ahead | flushed each round | 33, 45 | 67, 83 | 30, 45 | 141, 158 |

We had tuned on warm caches, and that was the wrong guess. In a running cluster the gateway sleeps between rounds while other
processes use its core, and a profile there showed 49 ns in the function that had measured 14. What counts is the bytes touched
for each sensor, so the state was cut from over 260 bytes to 192, of which a trusted sensor touches 128. The aim is met with warm
caches and missed with cold ones. The flushed runs are noisy, and give two runs each.

Two costs grew with the number of sensors and not of records. Finding the slowest sensor scanned them all in every turn; it now
stops at the first that settles the seal. The report of clocks fitted every sensor's line at once, each second, on the thread
that seals; it now takes a hundred at a time. Both were found by reading, after 20,000 slow sensors saturated a gateway.
