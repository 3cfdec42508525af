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

Sensors in step make ten million records a minute, too many to keep as objects. For them the first option serves: they have no
retention, the last reading is held to the frames that were sent, and every other answer is held to that reading, as arrays.
A gateway prints no verdicts, so a frame is owed if any gateway was listening, and one of the pair is failed only once all that
it alone heard is accounted for.

To show that it can fail, 67 faults are planted in two small records. And once, beyond the promises, all ten disks of a running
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

## A second audit, and a heavier load

The first audit offered 4,000 records a second through scripts, so it never reached the standby, pictures cut from a batch, row
subscriptions, strips or the matching of globs. The second added a concentrator with a gateway pair, array writes, renames and
fast readers. A profile and breakpoints showed which paths a run then took. Subscriptions were still missed: `watch` asks for one
picture at a time, however short its period. Bursts of 100 reads reach them.

No saved record was lost, and today's readers never gave a wrong answer. Every fault was in a gateway's verdicts, and most needed a process to start in the
middle of another fault.

**A pair lost records without a word.** A gateway that had just restarted could take over, and seal past frames that it never had. The
other took the frontier to mean that they were stored, and dropped them. It showed in 5 of the first 27 runs, once with no fault in
force: a hiccup of 10 ms during a rolling restart was enough. The first fix let the witness take over to log them. But the other
took the group back within 30 ms, and the witness forgot why it had come. After the second it remembered, and was displaced at every try.
[Standby gateways](standby-gateways.md) has all three fixes. One of 15 runs that aim at this still fails, for a cause not yet found.

**A writer with an old catalogue gave a key two verdicts, or hung.** One that started just as every node died had only the start of the
catalogue. It followed a sensor to its true group, moved it back to where the catalogue had it, looked its keys up in too few groups,
and logged saved records as late. Sent to a group that it had never heard of, it waited for ever. This showed once in 37 runs.
Reading the gateway gave no cause. A second case did, since both writers had started within 100 ms of the same kind of fault; a fault
that does just that then showed it in one run of six.

**Effects of saved causes were rejected, in two ways.** Time counted against a cause while the gateway could not fetch the catalogue that
named its new group. And a replica that was cut off, and knew of no writer for the sensor, gave its clock as proof of progress.

**A group with no sensors** waits out the whole `lateness`, and `status` said that nothing held the frontier. It now names the group.

**Two faults of clocks are open.** A gateway that stalled for 160 ms rejected four frames as `future`; probably it had read its clock before the
stall, and its socket after. And a writer that started 30 s slow judged a read of 16 s before to be in the future.

Two changes to tests were checked against the released code itself. It writes the old fixture of indexes byte for byte, and reads and
extends the new one, so the files' version rightly stayed. The history tests pass with the kernel's cache always hit, and never.

### The runs

Each had 40 to 250 s of faults, on virtual machines. A seed fixes the faults but not their timing, so a failed seed that passes later proves little.

| Where | Commit | Runs | Failed |
|---|---|---|---|
| One machine, some after an upgrade | 578f9ba, 9a32fc0 | 27 | 6: the pair, and causes |
| | ba1da2d, 9f1dda8 | 14 | 2: the pair, and an old catalogue |
| | 48516cd | 20 | 3: the two faults of clocks, and 0.1.0's `write` with an old catalogue |
| | dc8debc | 20 | 2: the auditor's own, and 0.1.0's reader, whose glob missed a new sensor |
| Twelve nodes on a machine each, and one machine for the clients | 578f9ba, 9a32fc0, 48516cd, dc8debc | 4 | 0 |
| The same, upgraded from 0.1.0 under its clients | 9a32fc0, 48516cd | 2 | 1: 0.1.0's pair lost frames at a restart |
| One machine, with only the faults that aim at the pair | 9f1dda8, b7c4afd, dc8debc | 15, 8, 15 | 5, 4, 1 |
| With only those that aim at an old catalogue | 9f1dda8, b7c4afd, 48516cd | 6, 14, 10 | 1, 1, 0 |

The separate machines were partitioned one way and both, and lost power singly, by the group and all at once. They were also paused, had their disks
slowed and their clocks stepped, and in three runs one was destroyed. The last run stored 41 million records and checked 210,000 answers.
No upgrade did harm itself, but 0.1.0's clients keep their own faults against new nodes.

## A third audit, for 0.2.0

The gateway had been replaced, and collectors, revisions, subscriptions and past names were new. The old audit passed it at once, which said
little: its datasets had two groups, so no picture met a collector, and it excused what P11 now promises.

| It excused | Now |
|---|---|
| Frames from before the gateways were ready | Every frame that was sent to either is owed |
| Any loss while only one of the pair had a frame, by never failing that one | Both are killed or stopped at once, also in an outage. A frame may be missing only if each that got it was killed within 1.5 s, and the span was reported. |
| Any late frame during any cut near a gateway | Only if each gateway that got it had failed. The concentrator has a port for each, so it knows. |
| Either name, around a renaming | The name follows from the instant that `audit` gives, which must not have been read yet |
| A gateway that refused to start, and a `watch` that gave up | Neither may |
| The whole late log, under a retention | Only what has expired |

Revisions are judged as pictures are: a late record that any read showed at one revision must be in every read at that or a later one.
P12 is about time, so its test makes the delay endless. A look-up waits for a paused group, and another sensor's picture must come meanwhile.
An on-time effect in the same place must hold the frontier, which shows that the test can tell.

97 faults are now planted in the two small records. Seven were planted in the program. Five were caught: a standby that drops without evidence,
a spool that is written only at a stop, an unreported span, a collector that serves another instant, and a range that ignores its revision.
Two were missed, in one run each, and are left to the simulation: a backlog that is not spooled while unacked batches are, and a revision that is final before the side seals.

**A replica that was cut off chose the revision.** The newest revision is of no instant, so nothing made a replica wait, and `--with-late` lacked an acked record in
7 of 12 reads. `late` did likewise. No run showed it. It came from asking why a first, too strict check had failed. Waiting for the reader's `now` would have
trusted a clock, and blocked these reads in every stall. So all three are asked, and the later of two answers stands. The notice still asks one,
since it goes with every read.

**A pair's backlog hardly drained.** After two minutes of faults aimed at the pair, on an overloaded machine, 345,000 frames were still not logged a minute
later. A takeover starts the look-ups again, and one came every 2 s. And a look-up read the last megabyte of every closed stream, of which takeovers
had left hundreds. Now a pair with a backlog stops swapping, and a stream that has ended is outlined whole. The two fixes were not measured apart.
A single outage, with or without moves, drained within 2 s before either.

**A second kill hid the first's loss.** A gateway reports a lost span a second after it starts, but replaced the spool's marker at once. Killed in between, it left
its successor only the second span, and 802 frames were missing without a word. One run in about thirty met it by chance; a fault that aims at it
lost 5,000 in 12 s. The marker now keeps the span until it has been reported.

**`watch` ended on `overloaded`,** when its own reader shed a read after a stall.

**One trap had been dropped** with the old gateway's tests: a gateway that took over without one of the devices kept the group for good. It gives way
again, and three limits that had been loosened are restored. The other changed checks are as strict or stricter, but for these, which the promises grant.
A collector's failure now costs one round trip. In `bench` a gateway that cannot hear counts as out, if effects can wait in it. The simulation
excuses a gateway that starts with an old catalogue, which P10 grants only because a restart is no storage fault.

| On one machine, mostly overloaded | Runs | Failed |
|---|---|---|
| Every fault, before the last fix | 10 | 2: the auditor's own |
| The same, after an upgrade from 400d48a with faults between the racks | 3 | 1: the second kill |
| Only the faults that aim at the pair, before the backlog's fixes | 7 | 2: the backlog |
| The same, after them, on a less busy machine | 5 | 0 |
| At 503148d, with new seeds: every fault; with power losses; after an upgrade; aimed at the pair; and at a second kill | 5 | 0 |

Five more were void, because the disk that held their records filled.

### On real machines

The same recorder ran for 150 s against nine nodes and three collectors, each on its own machine (e7a909c, seed 5245). Three nodes and a collector lost power, and one of those nodes came back empty.
A node and a collector were paused, one rack was cut off, and another could not answer the clients. It **kept every promise**, over 36 M stored records, 148,000 pictures and 1,682 reads with late records.
That was one run, and one fix of the spool (503148d) came after it.

## A fourth: what the third could not see

**The two planted faults had been missed for want of a state, not of a check.** A backlog is in no batch only at a standby, so the frames must reach
either gateway at random during an outage before both are killed. The revision took six tries. A backlog drains within 100 ms, and a side batch is on its
way for one, so pauses and cut links never fell in between. Now the gateway returns over a link of 10 Mbit/s, while a reader asks for the present
as its revision every 50 ms and repeats each read at the end. Two of the failed tries were the auditor's slips: it left out the reads that had shown
nothing, and it thinned the link only after the backlog had gone.

**Stalls are judged.** A process of its own times a picture of the present in each dataset. Rounds that can stop a group are outages, and 2 s after them.
No fault of a gateway, a writer, a collector or one replica is one. Faults overlap, so in a run of every kind most of the time
is excused. With `--only`, a run need have no outage at all. The median with no fault was 4 to 5 ms at a load average of 35, and 15 to 27 at
45 to 60, on 32 cores. So neither limit is judged unless asked for.

| New check or fault | Caught |
|---|---|
| Backlogs at both gateways | Planted: a backlog that is not spooled |
| A thin link, and awaited revisions | Planted: a revision that is final before the side seals |
| Stalls (P12) | Planted: no member is ever evicted |
| Lag (P8) | Planted: a batch only every 25 ms. It gave 21 ms, on a machine too busy for that to prove much. |
| Events and gaps, worked out from the records | Planted: bounds that keep only the first value. Gaps only in the small record. |
| A handover between two slots | Planted: a late lane that logs with no look-up |
| A frame from the future that waits out a restart | cc60870, which saved it |
| Notices, with a replica that hears only readers | cc60870, which told of no late record |
| A new least address; twins at two gateways | cc60870, which left its spool, and shared the sensors |

The last three rows were known faults, and pass since their fixes.

**The fix for twins forked a pair's sensors in an upgrade.** It tells gateways apart by a new tag, which cc60870's sensors lack. If the two of a pair reach
their device at different addresses, the upgraded one took all 200 PMUs for strangers, and went on as `NAME~2`. It depends on which had registered them, and showed in the fourth such run.
A fixed sequence gave 400 sensors before f3db938, and 200 after.

**That fix left a fault, which is open.** A gateway compares such a sensor's values before it takes the sensor on, and may take over the stream meanwhile. It then seals
past frames that both of the pair have. When this machine froze for 25 s just as one was upgraded, 386,000 on-time records went to the late log. In a fixed sequence,
a pause of 450 ms of the other made 6,800 late, and none if the sensors had their tags.

Two things were provoked and stand. A script that passes a token on and is then paused past its grace saves the cause after its effect was rejected; the effect cannot
wait for a writer that may be dead. And records that a deaf gateway had stored and spooled are in no total of its next run, to which they are retries.

Of the changed checks in the simulator and `bench`, two were narrowed on review: a rejected effect is excused only if its cause was not yet saved, and the end of a
pause gives a new grace only to a gateway that can be heard. One rewritten story passed review and checked nothing, since nobody had run its planted bug; its author found that.
One change is weaker: on many hosts a replacement stays on its host (7754e7d), so its copy crosses no link.

### The last runs

| Where | Commit | Run | Result |
|---|---|---|---|
| One machine | 5574446 | Every fault, timed, twice; with no outages, timed; with power losses; the drills; after an upgrade from 400d48a | Kept every promise. The largest stored 38 M records. With no fault the median lag was 4 to 6 ms, and the p99 11 to 19. |
| | | After an upgrade from cc60870, twice | One passed. In the other, cc60870's gateways saved a frame from the future before their turn. |
| | | Clusters that e23a189, 400d48a and cc60870 wrote, the last two afresh; cc60870's backup and spool | The same bytes and digests |
| | 972d9b2 | The same, once each, but for the run with no outages and the old clusters | The upgrade from cc60870 met the freeze above, which also refused five reads |
| Eight nodes on a machine each, and one for the clients | 972d9b2 | An upgrade from 400d48a, between power losses, a pause and an emptied disk | Kept every promise, once the auditor's order of events was mended and the record judged again |
| | | Power losses of one node, two and all; pauses; two emptied disks | Only three `gaps` were reported, which the rule below explains. They were checked by arithmetic, not judged again. |

On the real machines only a group's outage stalled a picture past its bound, by the times of the faults. Their clocks were 60 ms apart, so they say nothing of P8.
No link was cut there, and 5574446 and the upgrade from cc60870 were not run there.

## Where the auditor was wrong

| It reported | In fact | Now |
|---|---|---|
| A replica never caught up | On a busy machine one of three is nearly always a learner, which is verified all the same | It waits for `member` or `learner`, and for `/healthz` |
| A record lifted too far | It followed one whose answer was lost, and which expired before anyone read it | A lift to exactly such a record's time is allowed, and with a retention a reader follows the whole stream |
| A replica never caught up, again | It had tried to put an old copy on a disk that it had just filled | It waits for room |
| A pair lost frames | It had killed the only gateway that held them, once the frontier was past | It first waits until they are stored or logged, and fails if they never are |
| An effect of a saved cause was rejected | The cause was itself waiting for a stalled group for more than the documented second, or had expired | It demands this only of causes that were saved when named, and are still kept |
| Events were wrong | Two of one sensor shared a nanosecond, and it had sorted only one side | It keeps their order |
| A gap was missing | Every report that it missed was due before the span, which the rules did not say | They do, and it expects none |
| A named replica's own revision lacked late records | It heard only readers, and the read may ask no other | It demands this only of reads that name none |
| A read's own revision lacked late records | They were later than the read's instant, or of other sensors | It demands only those that the read could show |

Its clock faults also did nothing for a while, unnoticed: the program became static, and ignored the preloaded library. That came out
only when a preloaded `fsync` that does nothing failed to fail a run. Nodes and writers now run a dynamic link of the same objects,
and each run first checks that a step shows.

The row on effects was a real limit of 0.1.0, in which an outage of over a second could reject one. Now only a lapse of the cause's gateway should,
but the audit cannot tell that from outside, and keeps the excuse.

## A frame from the future, once more

After the last change to the product, [a slow term](whose-silence.md#a-slow-term-kept-its-stream-open), the audit ran three times at once on a busy machine. Seed 462838, with power loss, and seed 90302, an upgrade from 400d48a, kept every promise.
Seed 48667 did not, and **the fault is not mended**.

Frames were reaching only one of the pair, which had just been killed twice. Every node was then paused, a frame came from 1.5 s in the future, and 0.2 s later both gateways were killed. They were back once its time had passed.
That frame's records were saved for 155 of 200 sensors, stamped after records with higher numbers. Three summaries then differed from the auditor's by that record's value; we take that for the same fault.

The likely cause, from reading alone: a record is marked early against the gateway's clock when it is offered, and `Offer::waited` is not taken off. A frame that waited on its route, or in a waiting file, is offered after its
time has come. It must be taken off on each of the three ways in, and a clock that is set forward meanwhile would then make sound frames seem early, so it needs a test of both.

## Runs that failed and were not the store's fault, as far as is known

Of 18 runs at once on a machine whose load average passed 270, four waited 90 s in vain for all ten nodes to answer one `status`,
and in one a writer gave up. The four clusters were separate, yet slowed in the same ten seconds and recovered together 80 s later,
and the auditor's own commands took 4 s each meanwhile. Every answer in them was right. The limit was left as it is. The same
seeds passed two at a time, which proves little, since a seed does not fix the timing.

## A fifth: as strict as the promises

The audit passed 14 runs of 15 on 5bf9aa5, which could lose data in a dozen ways. It made one clock wrong at a time, let no writer idle, and excused
fifteen things that no promise does. Its [list](../tests/audit/PROMISES.md) now names each promise, its check, and all that is granted.

| New fault or check | Showed on 5bf9aa5 |
|---|---|
| Two wrong clocks; a script on a node's wrong machine; a quiet dataset with a long retention | History deleted, records saved a day ahead, a group shut |
| A script that starts thirty years behind | New records called `conflict` |
| Holds near the horizon, and while a replica is away | A held span expired on two replicas |
| Frames from the future for starting gateways, followed by the true ones | Saved, logged as `late`, and true frames in no log |
| The late log, read at once after a verdict | It lacked the record |
| Retries in a restored cluster | No answer |
| An idle script; a read's latest time; the width of a reported span (timed) | On-time records late; a wait outstayed by a second; 15 s for a loss of 200 ms |
| Drills: a move beside a rival; a script of late records | Frames kept twice; a picture held for the whole `lateness` |

Some new checks passed on 5bf9aa5 too, and are seen to fail only in the planted records: `overloaded`, `out_of_order`, an effect whose cause was on its way, a backup's
cut, and stalls behind one replica. The drill of full disks passed there in its one run.

On the fixes it found a double free in a reader that sheds reads, a wait that a silent directory prolonged, and stamps half a second ahead that a leap second's allowance let through.
It also found frames both saved and `future`, if a gateway started with its clock behind and that was set right before it reached the cluster.
And three ways for wrong clocks to move a group's frontier ahead: two at a cold start, three that differ, and two in a new group. All are mended. Three that start with one wrong time still do it.

The auditor was wrong four times. It hung when a client crashed while waiting on the library's event. It took a warning of a gateway's "damaged" spool for a replica's damage.
It read only the recent span of the late log, though a script thirty years behind logs its untimed rejections at that date.
And its first two wrong clocks were half a second off for up to six seconds, which is long enough to be believed; they are now a second off.
Faults of clocks no longer overlap, since together they left no clock right. Two faults of their own do that.

## What it cannot see

- Records that are counted as lost, since it never fills a gateway's memory; `publish`; and HTTP.
- Archives, TLS, tags, tracked clocks and a device's own faults. Other system tests and the benchmarks cover them.
- With `--cluster`, all clients share one machine and its clock, and a late frame is always excused, since the cuts are not known.
- Whether a busy script's record was on time: from outside, nobody knows when it reached the gateway.
- The logical counter, which JSON does not show. A cause and its effect may share a nanosecond.
- Verdicts that only C++ shows, such as those of a former run's spool; and a pair's untimed records, which no command can send.
- Full load. It offers 200,000 records a second, a two-hundredth of the reference load, and judges lag and stalls only when timed.
