# A thousand pictures a second

## The problem

A live picture of 100 groups takes 300 requests and 300 replies ([how rows travel](how-rows-travel.md)). At 100 pictures
a second that is affordable. At 1,000 it is 600 messages a millisecond, as many as the whole ingest made at the time.
With only 10 groups the reader already took a core, about 33 µs for each request and its reply.

So an `Asker` that starts more than five live questions a millisecond counts itself busy, and trades some lag for
fewer messages. It holds requests whose instant is yet to come for up to 4 ms, so that several share a system call.
The question was what to do about the replies.

## Two designs

**Ask one replica** (7b56a59). It answers when the others' rows reach it inside the next batch. That is a third of the
replies, and with the held requests 133 messages a millisecond in place of 600. Without the others' notices a reader
cannot tell a paused replica from a late gateway, so it had to learn each group's usual lag and hedge 2 ms after that.

**Ask all three, and allow slack** (39b61f0). The read is the ordinary fast one, but says that it can do with being
2 ms later. The replica then asks its gateway for a batch 2 ms after the instant, that batch covers three instants,
and their replies leave together.

`bench scenarios/many-pictures.toml --groups 30 --seconds 4`, alternating, on a 32-core machine that other work kept
full. The cores are the system's own, and are more trustworthy than the tails.

| Design | Answer lag p50, ms | p99, ms | Cores: nodes | gateways | reader |
|---|---|---|---|---|---|
| One replica | 5.5, 6.1 | 461, 18.6 | 16.2, 15.9 | 4.4, 4.3 | 1.9, 2.0 |
| Slack | 3.7, 3.8 | 5.5, 13.5 | 9.5, 9.8 | 3.2, 3.3 | 1.6, 1.5 |

## Why the first guess was wrong

We counted the reader's messages and not what they caused. The first design was made when gateways cut a batch every
millisecond regardless. Once they cut on demand, the next batch, and so the rows, might be 4 ms away. The likely
result, which we did not trace, is that reads often gave up waiting and made the replicas trade rows directly. Slack
removes batches as well as replies, and needs no estimate of lag and no third kind of read, so it stayed.

## When the cores ran out

Reading did not degrade gently. With 20 groups confined to six shared cores, which is about
what they need, 3 of 7 runs answered every picture (p99 26 to 84 ms) and the other 4 answered none. No answer was
wrong. Reads that fall behind the batches in memory queue for the disk's worker, cost more there, and are refused as
`overloaded`, while replicas spend half their time evicted.

We tried three remedies, three runs each, and kept none, since none broke the pattern:

| Change | Pictures answered, of 3,000 |
|---|---|
| The 1 ms allowed to a straggling member widens with the usual spread | 1,087, 3,000, 835 |
| A replica that is overloaded or working is asked again much later | 538, 1, 6 |
| A replica's catch-up of its latest picture does not queue behind reads | 358, 0, 0 |

What broke it was to ask for less: see [overload](overload.md).

## From 40 groups to 100

With those two remedies 40 groups took 14.4 cores, so 100 did not fit 32. For each batch, a group's readers still cost it
three requests and three replies, as many messages as the batch itself, and a replica spent about 25 µs on each picture.

**Subscribing to rows** (9e5a2d6). Two requests in three asked only "tell me when you hold this", and the answer is the same
row that the replica sends its gateway after every batch. So a request can now subscribe to that row for 200 ms. The reader
leaves out the request while the rows keep coming, and treats each as the notice of every read that it covers. What makes
data final has not changed, so a lost or lapsed subscription costs only time. A node of the first release ignores the field,
sends no rows, and goes on being asked. Below one read for each batch the rows would outnumber the notices, so a reader at
100 pictures a second does not subscribe.

We thought of subscribing to the data too, with the reader building pictures from whole batches. It would save one more
wake-up for each group, but moves every record whatever the reads need, and puts a second picture builder in the reader.

**A picture is one round of a batch.** [Building a picture](building-a-picture.md) has it.

**The slack** became 4 ms, the longest that a gateway waits anyway, so that a busy reader causes no batch at all. In one pair
of runs at full size, 4 ms took 24.1 cores. 3 ms took 27.5, which starved the checker, and the run collapsed. The machine's
speed varies by about two cores from one minute to the next, so that overstates it; on a better minute 3 ms gave a median of
3.9 ms in place of 4.9.

We also let each thread sleep 300 µs in every turn, so that replies would gather. It saved 0.3 cores and added 0.4 ms to the
median. We did not keep it.

## The cores were not the whole problem

The first run at full size had a third of the machine idle, and refused two reads in three. Six of the reader's threads were
20% busy. The seventh was hundreds of milliseconds behind, and stayed there.

A picture whose parts were not placed as they came was put together by whichever thread received its last part. That is
the slowest thread, and at 0.8 ms a picture it remained the slowest. Such pictures now go to a thread of their own (950cebd).

Then that thread fell behind, and we blamed its priority. The cause was memory. The benchmark's checker holds each picture
for some 80 ms, and for much longer when it is starved, so the reader kept needing new tables. On this virtual machine, touching
3 MB for the first time takes 1.5 ms if the host has the pages and 12 ms if not. Making spares in the background did not help:
it made 70 a second, and took 3.5 s to catch up. A caller now reserves what it will hold, and the benchmark does.

The checker had its own troubles. Each of twelve judges went through all 40,000 rows to find its own, which took 2.2 cores.
And a judge at idle priority gets only what is left of the one core that it is on, about a fifth, so it takes 28 of them. That in
turn made each compare the same 160 kB of ids, and a run collapsed with the checker at 5.2 cores; they are now compared once.

## What is still wrong

The system takes about 24 cores and its checker 4.3, so there is little to spare. In three of six runs made while the checker was
being mended, it was starved and pictures were a second or more late. The three runs since had no such spell, but they were
of 7 to 10 s. The median is 2.5 ms above that of a reader at 100 pictures a second.
