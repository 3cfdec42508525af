# Pictures of slow sensors

**The problem.** `slow-sensors` has 200,000 points that each report every two seconds, and ten pictures a second. Its p99 was 1.5 to 2.8 s, on 6 to 7.5 cores, for only 100,000 records a second.
`million-sensors` had four reads in ten refused, on 30 cores.

We expected the size of the pictures to be the cause. It was one of three.

| Cause | Change |
|---|---|
| A sensor's first record moved every other row, once for each batch that had a new sensor. These first report over 500 batches, and each picture above the checkpoint did all of that again. This was the stall of seconds. | New sensors are gathered over all the batches of a step, and put in at once. |
| Each picture copied, encoded, sent and decoded 100,000 rows for each group, of which 5,000 had changed. | The reader asks for what was stamped since its last picture. |
| With a retention of 2 s, each replica saved its whole base four times a second. | Expiry waits until it frees as much as the base takes, for at most 10 s, unless the disk is short of room. |

We measured them only together.

With all three, on five cores of a busy machine, `slow-sensors` had a p99 of 13.3 and 10.2 ms in two runs, on 1.6 cores.

On 32 cores, in one run, `million-sensors` had no refusal and a p99 of 33 ms. It took 6.9 cores and 11 GB, where we wanted 4 of each.

## Options for the pictures

| Option | Why not, or why |
|---|---|
| A subscription that stands at the replicas, which push what has changed | It needs state to renew, resume and move between replicas, and helps only subscribers. These readers choose their own instants. |
| The replica keeps its last encoded part and patches it | The bytes still cross the network and are decoded. |
| **The request names an instant whose picture the reader has** | A stable instant never changes, so any replica can answer, with no state. One that does not know the field sends every row, which gives the same picture. |

A picture is immutable for its caller, so the changes go into a copy. That is 80 MB for a million sensors, so it is made just after the picture before is handed over, and not while the next is awaited.

**The cost.** Such a reader holds two more pictures. A forced recovery can take back records that the kept picture has, so any refusal drops it. A read that waits through a whole outage and such a recovery, with no refusal,
would go on showing a record that was taken back until its sensor reports again.

**Not done.** Memory. A gateway still keeps over a kilobyte for each sensor, every process has the whole catalogue, and a replica has each sensor's row and tail twice or more.
