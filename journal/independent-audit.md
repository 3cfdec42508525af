# Auditing from outside

## The problem

The simulation and the benchmark's checker were written beside the product, and see its insides. Neither runs the real
commands through overlapping faults: the simulation has no sockets, threads or `src/client`. So the audit was written from
the documents alone, without reading either. [Promises](../docs/promises.md#the-audit) says what it does.

## How a record is judged

| Option | For | Against |
|---|---|---|
| Take a last reading as the truth | Simple | Retention has taken most of it by then, and a record lost everywhere looks as if it never was |
| Search for an order that explains it, as for a register | General | Needless: every answer names its instant, and every verdict its stamp |
| Build one history from all that was called saved or ever shown, and hold every answer to it | One pass. A record whose answer was lost may be in or out, but not both | A count can only be bounded, if a record in doubt expired unread |

The third was built. Each record carries a unique number from which its other values follow, so a row is checked by itself.

To show that it can fail, 36 faults are planted in a small record. And once, beyond the promises, all ten disks of a running
cluster were put back by three seconds. It reported changed bytes, keys with two verdicts and a wrong late log. With `fsync`
made to do nothing, a run with `--power-loss` fails too.

## What it found

**A dead writer was taken for a rival.** A `write` that followed a killed one waited 300 ms by its own clock, and then answered
every record `invalid`, naming the dead process. But a group counts a stream's silence only while it works, so any outage or cut
link of that length cost thousands of sound records. Seven of twelve runs of 100 s showed it. Now only the time in which the other
stream is seen to grow counts. The first checker missed it, since `invalid` breaks no promise about snapshots. It showed as a large
count beside a passing run, and so the checker now asks of each rejection whether its reason could apply.

**`status` called full nodes spare.** Just after a restart of the whole cluster no catalogue can be had, and every node outside the
directory was shown as `spare`, which invites an operator to reuse its disk. They are now `unknown`.

**A node could be unwell for ever.** A replica came back from an old disk, whose roster still had a node that had since been
replaced, and got a promise from it. After its next restart that node had a promise and no config, which counted as recovering,
and nobody had a reason to speak to it. `/healthz` answered 503, which would stop a rolling upgrade. Health now ignores such a
replica. Erasing the promise was the other option, but that would have been a change to the protocol for the sake of a report.

## Where the auditor was wrong

| It reported | In fact | Now |
|---|---|---|
| A replica never caught up | On a busy machine one of three is nearly always a learner, which is verified all the same | It waits for `member` or `learner`, and for `/healthz` |
| A record lifted too far | It followed one whose answer was lost, and which expired before anyone read it | A lift to exactly such a record's time is allowed, and with a retention a reader follows the whole stream |
| An effect of a saved cause was rejected | The cause was itself waiting for a stalled group for more than the documented second, or had expired | It demands this only of causes that were saved when named, and are still kept |

Its clock faults also did nothing for a while, unnoticed: the program became static, and ignored the preloaded library. That came out
only when a preloaded `fsync` that does nothing failed to fail a run. Nodes and writers now run a dynamic link of the same objects,
and each run first checks that a step shows.

The table's last row is a real limit. In a chain A, B, C over two gateways, an outage of A's group that lasts more than a second can reject C,
though A and B are then saved. No snapshot is wrong, and C is in the late log.

## Runs that failed and were not the store's fault, as far as is known

Of 18 runs at once on a machine whose load average passed 270, four waited 90 s in vain for all ten nodes to answer one `status`,
and in one a writer gave up. The four clusters were separate, yet slowed in the same ten seconds and recovered together 80 s later,
and the auditor's own commands took 4 s each meanwhile. Every answer in them was right. The limit was left as it is. The same
seeds passed two at a time, which proves little, since a seed does not fix the timing.

## What it cannot see

- Separate machines. `--cluster` is for that, but no such run has been made.
- Standby gateways and C37.118 devices, archives and TLS. Other system tests cover them.
- Whether a record with a time of its own was on time: from outside, nobody knows when it reached the gateway.
- The logical counter, which JSON does not show. A cause and its effect may share a nanosecond.
- Full load. Python offers about 4,000 records a second at most.
