# Tracking clocks at full load

At 30 groups tracked clocks cost 0.6 ms of lag. At 100 they took 5 cores more than perfect clocks, which filled the machine, and
the p99 was 8 to 39 ms. We expected to find the estimator. It was about a tenth of the difference. The rest was code that had been
made quick for records that are all alike, and fell back to a slow way when they were not.

| Where | What was wrong | Now | Nanoseconds a record |
|---|---|---|---|
| Replicas | Each sensor's correction is noted in the stream every 5 s, so a quarter of all batches had a note. Those were decoded in full, and not skimmed. | Notes go 256 at a time. | 70 more than perfect clocks; then 25 |
| Replicas | A tick's stamps now spread a few microseconds past its seal, so each step of the checkpoint cut a batch in two. | The step ends before that batch. | about 12 less |
| Gateway | A run held only records with one time, so each record took a run of 64 bytes. | A ragged run keeps 12 bytes of differences. | 65 more; then 40 |
| Gateway | A clock that is ahead took the general path for every record. | It takes the quick one, but does not count as a report. | |
| Checker | One entry for each record: gigabytes, shifted four times a second, through the cache that the store was using. | 23 lifts share a cache line, and are fetched ahead. | 70; then 45 |
| Checker | Five judges at idle priority each got only what was left of one core. They fell behind and held on to pictures, and the reader waited for memory. | A judge for each gateway. | p99 20.6 ms; then 5.9 |

The figures are from profiles of 5 or 10 groups on a busy machine, and good to a fifth or so.

We thought of rounding each correction to a microsecond, so that it would stay the same for twenty records. That would have made
the checker cheap, but a base time could then fall, and it is the wrong way round to bend the store for its benchmark.

## The simulated sensors

They run on the gateway's thread, so their cost counts against the store. The rewrite had to leave the workload alone: a hash
of every record, its values, its arrival and the poll that offered it is the same before and after, for six kinds of sensor, and
so is the count of overtaken records.

| Nanoseconds a record | Before | After |
|---|---|---|
| Perfect clocks | 19 | 9.5 |
| Tracked clocks | 21 | 12 |
| Delay, jitter, loss and duplicates | 87 | 55 |

A sensor's constants follow from the seed, and drawing eight sensors afresh in a vector register (1.5 ns each) beats fetching one
from memory (8). One at a time it does not: five mixes in a row were as slow as the fetch, so records on real paths are gathered
first and their paths drawn together. Sensors with chains used to fall out of step for good, since a hop shifts their numbers; now
a run of sensors has one list of hops, and each sensor a count.

Twice we blamed memory for what was a stall on reading back a struct that had just been written in pieces. One was a `bool` that
left padding, and cost 10 ns a record. And a test for zero drift, added to spare the checker, silently stopped the vectors.

## What is left

Tracked clocks now take one to three cores more than perfect ones, most of it in the gateways.

Trusted clocks that are 20 ms apart make every batch wide, and replicas sort those by stamp: at 60 groups they take 21 cores
against 12.5. Rejecting a third of the records takes 29, though the gateway has a quick path for them. Replicas decode the late
log with each batch, and look up a sensor's tail for each rejected record as it expires; we did not account for all of it. Neither
fits this machine at 100 groups.
