# Real machines

## The problem

Everything had been tuned on loopback. We wanted to know what breaks when the network has a delay, the disks really lose power, and
each node has a machine of its own. Several things broke, and the speed goals are missed.

The machines were virtual, of two cores, on shared hosts, with a tunnelled network that uses those cores. The least round trip was
0.7 to 1 ms, and they freeze for tens of milliseconds at random. Like runs differ by a factor of two, so read every lag beside the floor's.

## Faults on 30 machines

One node ran on each, with five pairs of gateways on ten more, at 4 M records/s. No run gave a wrong answer or lost a
saved record. The partitions cut off a node, a node one way and then another the other way, a group three ways, a rack, and a majority of one group,
for 4 or 5 s each.

| Faults | Build | On time, but rejected | Longest stall |
|---|---|---|---|
| Partitions | The first | 6.1 M | 5.1 s |
| Power loss of one group, and then of every node | The first | 20.4 M | 19 s |
| Power losses | After the first fix below | 0 | 1.7 s |
| Partitions | After the first fix | 2.0 M | 5.0 s |
| Partitions | After the second | 0 | 7.2 s |
| Power losses of 3 and 2 s | 1ed0f8f | 0 | 5.3 s |
| The same, and a machine destroyed; a spare took its place unasked | 4a6f835 | 0 | 5.4 s |
| Partitions and power losses in one run | 60ef5be | 0 | 8.6 s |
| The same with the majority frontier, and a machine destroyed | 60ef5be | 0 | 6.7 s |

The first two *passed*, because the benchmark then excused records that a stalled gateway rejects. We saw the fault only by
reading the counts.

**Two gateways that took over from each other.** When a group came back, the standby reconnected first and took over after 10 ms. It judged
seconds of backlog in one turn, so it fell silent, and the other took over from it. Each round made the backlog longer, until both streams lapsed
and the clock stream sealed past it all. Now a standby waits longer while the frontier is behind, and a gateway judges a backlog a part at
a time (4574572).

**A majority with nobody to talk to.** We took that to explain the partitions too, but when we ran them again they still rejected five seconds of one
group. Two of its replicas, cut off from everyone else, were a working majority whose gateway had fallen silent, so after the grace they
closed its stream and sealed on by their clocks. They cannot tell that from a dead gateway. But the grace exists to serve readers, and they had
none. So when a peer is missing *and* no client is heard, the grace starts again once somebody gets through (5f6e614). The price is that, with
a replica and a gateway both dead, the first read after a quiet spell waits a grace. A gateway that is cut off from a majority which readers
*can* reach still loses its stream, as it must.

## Where the lag went

The first runs had a p99 of 11 to 18 ms, with groups on two members for 76 to 95% of the time. We logged when each replica's reply to each
read came, and sorted the slow ones by group and by time.

**Delays chosen on loopback.** [They now follow what the writer measures](passing-a-straggler.md#how-a-straggler-is-recognised). That took the
share from about 80% to about 20%, and did nothing for the p99: a group on two members had been waiting for only two.

**Sixteen syncs of an empty file.** The slow reads came in bursts 670 ms apart, in every group at once, and stopped when retention began. That
is the time to fill a segment. A growing log zeroes its next segment beforehand, and it synced each 256 KB so that the log's own sync would never
find much ahead of it. We guessed that the pieces were still too large. Smaller ones were far worse: it is the *syncs* of a second file that
hold up the log's, probably through the file system's journal. And all three replicas reach the same offset together.

| Filling a segment, in a log that keeps growing | Evictions in 12 s |
|---|---|
| A sync for each 256 KB | 414, 465 |
| One write and one sync | 170, 193 |
| Each 256 KB written out, and one sync (kept) | 112, 135 |
| The same, resting 5 ms between pieces | 112, 109 |

Pacing the writing of blocks in the same way gained nothing (217 and 223 evictions in 16 s, against 232 and 195), and with a sync for each
64 KB it made over 1,100.

**Terms that changed nothing.** After one run a group had been through 49 terms, and its gateways had opened a stream only twice. To a replica whose own
link stalls for 10 ms the writer is silent, and a standby is waiting, so it wedges the group; the others' reports then show that nothing was
wrong. We reproduced that in a story, though we did not count how many of the 49 it explains. A replica now acts on a silence only if it has heard a peer in its second half (7161eec).

**What is left** is mostly two things. A member that freezes costs the patience and about four round trips, since the reader must first ask, then the
peers, and then the view must go round. That is 12 ms or more, on over 1% of pictures. And a gateway that freezes holds its groups until its standby has taken over, which
takes 20 to 25 ms here. A vote takes 2 ms to save, but with the nodes on tmpfs a takeover was no quicker, so we left that alone. Having the writer
name the straggler would save two round trips of the first, and is what we would try next.

### The result on 30 machines

Runs of 60 s in turn, on 60ef5be, with every answer checked. This sitting was noisier than the one in which we tuned, where the floor's p99 for
all three replicas was mostly under 20 ms.

| | p50 ms | p99 ms | Evictions | On two members |
|---|---|---|---|---|
| The first release, once | 6.0 | 28.2 | 6,620 | 94% |
| The store | 5.5, 5.7, 5.5 | 18.7, 19.5, 16.9 | 444, 352, 474 | 26, 32, 35% |
| With the majority frontier | 4.4, 4.5, 4.8 | 14.4, 11.2, 24.8 | 468, 402, 422 | 35, 22, 28% |
| The floor, any two replicas | 2.7, 2.6, 3.6 | 8.7, 6.9, 13.2 | | |
| The floor, all three | 5.1, 5.3, 7.5 | 38.3, 32.5, 58.9 | | |

The goals of 10 ms and of 1.3 times the floor are **missed**: the ratios to the floor that waits for any two are 2.1, 2.8 and 1.3. The store
takes 0.3 to 0.6 times as long as the floor that waits for all three. An ack means three disks for about 70% of the time here, and for 91% in the quieter sitting.

## Three hundred machines

300 nodes, one on each machine, took 40 M records/s and 1.5 GB/s from 50 pairs of gateways on 50 more. It worked at the first attempt: in three
runs of 60 s, all 7,200 M records were saved and all 18,000 pictures were right. The lag is another matter.

| ms | p50 | p99 | Greatest |
|---|---|---|---|
| The store | 41.7, 35.4, 43.3 | 170, 100, 114 | 350, 343, 204 |
| The floor, any two replicas | 20.6, 19.8, 18.5 | 76, 89, 57 | 134, 198, 140 |
| The floor, all three | 34.2, 33.5, 30.8 | 110, 118, 107 | 185, 212, 164 |
| The store with the majority frontier, which refused 37 reads | 49.3 | 818 | |
| The store at 25 pictures/s | 19.4 | 60 | 163 |

The floor ran before each of the three. A fourth run was cut short by our own script, with medians of 39 to 49 ms and nothing wrong.

Acks took 5 ms, and 15 to 19 at the p99, so the groups were well. The limit is the readers' machine. A hundred pictures a second are 30,000 replies,
which is near all that its tunnel passes: even the floor's *single* replica has a median of 12 ms there, against 1.7 ms at 30 machines. The store also sends as many
requests, which the floor does not. So these figures say more about that link than about the design, and the majority frontier, which asks learners too, only
adds to the queue. To make room we read back 20,000 records a second in place of 250,000, and checked a tenth as many answers twice. The gateways' clocks
are set over the same link, and were known only to within 9 ms.

We had tried this link beforehand, with ten readers of ten groups. Every read was refused: each part that queued was asked for again, which lengthened
the queue. A reader now widens its delay when a second request proves wasted (bd7dd97).

Each group had about one eviction a second, and was on two members for 26 to 29% of the time.

## A right clock, outvoted

Two runs had a flat lag of about 60 ms, with normal acks. We suspected the reader, but `status` named the cause: some
gateways kept a time 57 ms behind their wall clocks. We misread that as the readers' machine being 130 ms ahead of the
nodes, and set it back by as much. That left the nodes 70 ms ahead of true time, which is within `max_skew`, and the next
run rejected all its 216 M records as late.

Before any sensor has spoken, nodes that differ by 50 ms outvote a gateway. After that its clock lay between the nodes'
and the sensors', so nothing ever moved it back. Now it returns to its wall clock when the sensors side with that
(d69a2b2). With the same skew, no record was rejected after the warm-up. For up to half a second after the first record,
some still can be. One run before the fix also left 17,120 records with no verdict: [standbys had dropped them](standby-gateways.md#clocks-that-differ).
