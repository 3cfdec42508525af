# Building a live picture

## The problem

300 replicas on one machine each take 400 records a millisecond, so each microsecond spent on a batch is 0.3 cores. A picture can be
built from the log when it is asked for, or kept ready. Figures are from `storage-bench live`, with ten replicas taking turns on one core so
that caches are cold. The machine was busy; medians are given.

## On demand is not an option

The digest covers records that retention has deleted, and a quiet sensor's last record outlives its batch. So every record has to be looked at
once in any case. We do it as the frontier passes, into one checkpoint in memory, the **edge**. A live picture is a copy of that and
the batch or two above it. From the log, a second back, it takes 20 µs and a hop to a worker.

Going back has a trick. Scanning batches backwards can stop only when it knows that no other sensor will turn up, so it starts from the
checkpoint *after* the instant, which names them all.

## What we missed: wide batches

We took a batch to cover a millisecond. When paths differ in delay, it covers the whole difference, and each instant has records in that
many batches. Each step of the edge then decoded them all again. Tests of correctness could not see it. Commit 9e1f687 is that design.

Now such a batch is copied once into a ring of 2 ms tables, by stamp:

| Paths differ by | From the batches | With the ring | Live picture with the ring |
|---|---|---|---|
| 0 | 14 µs a batch | not used | 2 µs |
| 25 ms | 98 µs | 28 µs | 10 µs |
| 90 ms | 30 µs, and 370 µs on a worker | 37 µs | 12 µs |

## The hash

XXH3 of each record, 11 ns, was 29% of all that storage did. Batching its loads and stores did not help, since the time was in its
multiplications. Having the gateway hash once for all three replicas would have put it on the path of the answer, and made digests depend on trusting the writer.
Instead the hash is two chains of SplitMix64's finaliser, which the compiler runs down columns eight records at a time, with the instruction
set chosen at start-up. A batch fell from 14 to 10 µs. The first version gained half of that: it built each record's words on the stack and
read them back as one vector, which stalls.

## Not decoding at all

Ten replicas on a core were kinder than the real thing. In the full cluster, decoding, hashing and the two tables took half of all the nodes' time, about
60 ns a record, because each pass found the last one's 76 bytes a record already gone from cache.

But in a steady stream each batch has a later record of every sensor in the one before. The earlier batch is then needed for nothing but its digest. So a batch is
skimmed as it arrives, 128 rows at a time through a buffer that stays in cache, for its digest and its set of sensors, and the edge decodes one batch in every
256 kB. Its body also goes to the log as it lies, under its own checksum. Commit 7504b92 decodes every batch. With 30 replicas on a core:

| Records in a batch | Decoding each | Skimming | A live picture, before and after |
|---|---|---|---|
| 400 | 10.3 µs | 9.7 µs | 3 and 14 µs |
| 1,600 | 42 µs | 23 µs | 2 and 19 µs |

Pictures pay for it, since they now decode a batch, but only one replica in three builds each, and there are fewer of them than batches. A batch with rejections, several
layouts or sessions, or stamps that overlap the last one's takes the longer way.

## One round is enough

At 1,000 pictures a second that decoding was no longer rare: about 25 µs each, or 2.5 cores at full size. Sensors that report in step fill a batch with whole
rounds, each with one record of every sensor, in order. The picture is the last round before the instant, and two columns show whether that is so: the ids repeat, and
the rounds' stamps do not overlap. Only those 400 rows are unpacked. The edge and the ledger likewise read only a batch's last round. Anything else, such as a
missing record or a new sensor, takes the general way. Five checks guard this, and `InStep.GivesTheSameBytesAsLookingAtEveryRecord` fails without any one of them.

The same holds for the ring. The edge followed the frontier table by table, and so copied nearly every record into itself only to overwrite it a millisecond later. Now
it waits for ten tables and takes them newest first, and all but one or two lose at a glance. With tables used again, the nodes of ten groups on real paths went from 3.8 cores
to 3.1, in one run each; in step they take 2.1. What remains is decoding each batch and copying it into the ring. Skimming wide batches too, with a digest for each span of
time, would avoid both, and has not been tried.

## A collapse that fed itself

On a starved machine, a run with faults answered 38 reads of 5,040, with "256 queries are waiting for the disk". The code had a way to stay
there. Once the edge was behind, each live read scanned the whole backlog on the worker; the edge's own catching up waited in the same
queue, behind those reads; so the backlog grew. Now a read far above the edge waits for it, and reads of history are fed to the worker two at a time,
so that the edge, a peer's fetch and a gateway's takeover never queue behind hundreds.

The same run on the same starved machine then had 26 reads refused as `overloaded`, in place of 3,860, though it still answered only half in time. With
real-time scheduling it answered them all.
