# A starved pair stored records and told nobody

## The problem

A run of `real-fleet` on 300 machines ended with 124,587 records that had no verdict. Both gateways of one pair had been short of CPU, were up to 8 s behind,
and took groups from each other several times a second.

The first guess was that they were still draining when the run gave up. But their logs show no sign of that, and two unit tests showed the symptom with nothing pending.

A standby drops a record with no verdict once the group has its key, since the writer tells of it. A gateway that had just lost the group applied that to its own batches too, in two cases:

| The batch was delivered, but | Records with no verdict in the test |
|---|---|
| It had been shelved in the spool, and the stream closed before it was read back | 1,983 of 2,850 |
| The group had forgotten the closed stream, so the gateway never learnt its end | 10 of 1,410 |

In both, every record was stored, so P11 held. The run itself read back too few records to show that for its own. The simulator had not noticed, since it asks a pair only that each record be in a log.

## The choice

Such records now stay owed a verdict while the gateway stands by, and it looks them up. Those of a forgotten stream are told as repeats. Telling them as new was tried first, and counted 1,001 records twice:
a gateway that wakes cuts its whole backlog into batches before it hears that its stream is gone, and the other had stored those.

## The takeovers

Each takeover makes both gateways judge their backlogs again, which keeps them silent, which causes the next. So a gateway that loses a group waits four times as long before it takes it back,
up to three quarters of the grace, and each second halves that wait. Losses that are 2 s apart or more change nothing.

Both gateways of a pair with 1,000 sensors at 1,000 records a second were stopped for 30 to 150 ms at a time, independently, for 8 s. Each row is one run of each, on three shared cores.

| They run between stops for about | p99 without, ms | p99 with, ms | Nodes' cores without | With |
|---|---|---|---|---|
| 100 ms | 114 | 154 | 1.26 | 0.78 |
| 15 ms | 575 | 241 | 1.23 | 0.84 |
| 8 ms | 1,019 | 407 | 1.09 | 0.89 |

So it costs some lag where the gateways have CPU to spare and only stall often. And a death just after such a spell stalls the frontier for up to three quarters of the grace, in place of 10 ms.
