# The past beside the present

## The problem

In `scenarios/history-reads.toml`, analysts take 50 pictures, 100 ranges and a digest each second while 40 M records/s arrive. The p99 of
their reads was 100 to 550 ms, against a goal of 5 for a picture. The live reader's p99 rose from 4 ms to about 7, where 4.8 is allowed.

The first thing wrong was the figure: it put pictures together with ranges of 200 ms. The report now gives pictures alone as well.

## Three suspects

We suspected that a picture replayed too much log, queued behind ranges, or waited for a core. The first was innocent: it reads one checkpoint
and a batch or two, in some 40 µs. But it was handed to a worker below ordinary priority, the one that also ran ranges, on cores that are two thirds
full of real-time threads. A picture needs the slowest of 100 such workers.

| Runs of 5 s at full load | Past picture, p50 ms | p99 ms |
|---|---|---|
| On the ranges' worker (e23a189; all three kinds of read) | 22 | 102 |
| On the node's loop, if the kernel has the bytes | 8.7 | 44 |
| The same, with no ranges running | 4.1 | 10 |
| And the reader's threads have priority; no ranges | 2.0 | 3.5 |
| The same, with the ranges | 2.5, 2.3 | 4.7, 4.0 |
| Three later runs, with all that follows | 2.5, 2.7, 2.2 | 4.7, 4.6, 5.1 |

Raising the worker's priority was the obvious cure, but 40 µs is less than the two wake-ups that a worker costs. So the loop tries a read that cannot
wait (`RWF_NOWAIT`), and gives up at the first miss or after 512 kB. What is left goes to a worker that runs only pictures and digests.

We expected that to be the end, and it was less than half of it. The rest was in the reader, whose threads [had given up their priority](overload.md) so that
an analyst could not delay a node on the same machine. A past picture costs no more than a live one, so a reader now keeps the priority until it asks for a range or a
summary.

## Why ranges delayed live reads at all

Ranges run below every live thread, so they should have been invisible. Yet the p99 of the `stability` stage went from 0.7 ms to 2.8 when they ran, with the
median unmoved, as if single nodes were stopping. Tracing futex waits found the loop inside `free`. It had sent a page that the worker had allocated, and needed
the lock of the worker's heap, while the worker was kept off the cores with that lock in its hand. Results now go back to the worker to be freed.

That stage's p99 then fell to about 1 ms, and we took the credit too soon. A change to the reader had come in at the same time, and had only moved the delay to
the next stage. Most of it was never on the nodes. With ranges and digests to check, the benchmark's checker falls seconds behind and holds every picture
meanwhile, so the reader must fault in 3 MB for each new one, which takes 2.5 ms here. The wait in `free` is real, but we have no figure for what curing it gained.

A range of a few sensors also decoded every row of every batch, and now picks its rows from the encoded table. That took the workers from 2.6 cores to 1.6.
The rest is copying 2 MB from the kernel for each group, since a batch has one checksum and so is read whole. We worked out checksums for each 4 kB, and did
not build them: one sensor would still need seven pieces in eleven.

The live p99 is still 6 to 7 ms in this scenario, and was 5.7 in one run with only the ranges, so its goal is missed. We do not know how much of that a reader and checker on
a machine of their own would remove.
