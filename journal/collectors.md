# Collectors

## The problem

On 300 machines an ack took 3 ms and a picture 16, with a p99 of 33 in a quiet sitting. The floor, sending the same 300 replies to
one reader, was as slow, so no tuning of our own code could help: each message into the reader's machine cost about 35 µs, whatever its size.
Every further reader also cost every replica as much again.

## The design

A collector is a reader that serves readers. It holds an `Asker`, the class that a reader already used to get a final answer from a
group, and adds only a map from questions to those waiting for them. So the rule for delivery is still written once.

We had planned to give collectors the catalogue, and found that they need none. The reader sends the questions that it would have put to
the groups, rosters included, and gets back the answers that they would have given. All that tells a reader that its map is old is inside those
answers, so there was nothing to pass on and nothing to forget.

A collector never refuses. It sends a whole share or nothing, and a reader that has waited too long asks the replicas as well. That made
"no collector is ever needed" true by construction, and left one place where errors are worded. "Too long" had to be learnt, since with real
PMUs every answer waits out a `lateness` of 100 ms or more. It is twice the share's usual lag and 25 ms.

## The ways that we compared

150 two-core nodes with synced disks, 25 gateways with standbys, five four-core collectors and an eight-core reader, all virtual, at
20 M records/s. Each figure is one run of 15 or 20 s, with every answer checked. Commit 411c40d has the losers behind switches.

| Way | p50 ms | p99 ms |
|---|---|---|
| The floor, with twin collectors | 6.7, 6.8 | 11.0, 10.6 |
| No collectors | 9.3 | 37.5 |
| Single collectors | 6.6 | 24.5 |
| Twins, both of which send | 7.1, 6.6, 7.2 | 15.9, 12.1, 15.3 |
| **Twins, of which the second sends only if asked** | 6.8 | 14.2 |
| The same, on storage machines | 7.7 | 19.7 |
| The same, with two full copies of each part | 6.9 | 13.8 |
| Twins that evict five times as readily | 7.1 | 16.1 |
| Twins, two copies and `frontier = majority` | 6.2 | 11.9 |

Collectors take the p99 from 37 to about 14, and the twin accounts for half of that. The other rows differ by less than like runs do.

**One copy of each part was enough.** The plan was that any two replies should give the whole part, by two copies or by halves and their XOR, so that
a straggling data source would cost no second request. But under the default frontier a straggling *member* costs a round trip anyway, to
[evict it](passing-a-straggler.md#whoever-waits-names-the-view), and the request for the data can ride on that. Two copies gained nothing that we could
measure, and cost each group another picture to build and send. Halves could only do worse than two full copies on lag, so we did not build them.

**Parts were compact already.** We had meant to send shared ids, times and flags once. The table's encoding does that: a part of 400 sensors is
9,600 bytes of values and 800 of ids.

**A subscription is not named as a rate on the wire.** The reader asks for 50 to 100 ms of instants in one packet for each collector. That takes requests off a
picture's path, which was the aim, with no second kind of state in the collector and nothing to renew or resume. The floor had shown that requests cost little
beside replies, and a subscribed reader was indeed no quicker (7.6 and 15.8 ms).

## Where the milliseconds go

From the event rings of one of those runs, in ms after the instant.

| | p50 | p99 |
|---|---|---|
| The last gateway has sent its batch: sensors report only once a millisecond | 0.7 | 3.3 |
| A replica takes, from receiving a batch to sending its row, sync included | 0.35 | 1.1 |
| The slowest group has two acks at its gateway, which is about when its collectors have two rows | 3.6 | 11.5 |
| The same, for all three | 5.0 | 16.2 |
| The first share is at the reader | 4.7 | 10.4 |
| The picture is whole | 7.1 | 15.9 |

Our first guess for the tail was the disks, since a group's replicas start new segments together. The rings say otherwise: of 650,000 batches, 438
took a replica over 3 ms, and they did not coincide. The tail is in the tunnels, where the floor meets it too. What we add to the floor is the sensors' next report,
up to 1 ms, and an eviction in one read of 50 for each group, which at 50 groups is most pictures: 1.4 ms of waiting and a round trip of 1.3.

## Three hundred machines, and a link that filled

On 150 nodes it made no difference whether the twin sent its copy at once, so we had it hold back only when a share had over four readers. On 300 that was wrong.
Two copies of 100 pictures a second are 208 MB/s, and the reader's tunnel passed less than that.

| | p50 ms | p99 ms |
|---|---|---|
| The floor, twins | 112 | 510 |
| The store, both twins sending, 310 of 3,000 reads refused | 105 | over 1,000 |
| The floor, single collectors | 7.9 | 10.2 |
| The store, the twin sending only if asked, 1,096 of 1,500 refused | over 1,000 | over 1,000 |
| The store, as kept | 8.5 | 15.8 |

The fourth row was the surprise: half the bytes, and worse. Every remedy for a slow answer fetched it again. A twin's "ready" is tiny and overtook the first's
data, so the reader asked for the second copy too. After 25 ms it asked the replicas as well, and from then on asked both ways at once. One hiccup at the start
tripled the load on a link that had no room for double, and it never drained. That run also left 602,400 records with no verdict at the checker, whose
reports share the link. We had met this in [overload](overload.md), and built it again. Three rules ended it:

- The wait for the first collector doubles each time that the twin is asked, and falls by a thirty-second otherwise. So at most one share in 23 comes twice.
- A reader falls back only on *silence*. Any reply for the share, even to a read that it has given up, shows that the answer is in a queue.
- While it asks the replicas, it asks the collectors only whether they are ready.

The price is that a frozen collector now costs each of its readers half a millisecond and a round trip, once, where it used to cost nothing.

### The runs that count were slower

The last row above is one run of 15 s, the first of the sitting. Every later run had a median of 11 to 13 ms. Three of 60 s had p99s of 25.6, 29.1 and 33.8, with no
floor beside them, because the floor's own program fails on a run of that length. With that reader, killing a rack filled the link again for seconds, and 378 reads were
refused. We took the reader's machine for a poor one and replaced it. The p99 became a steady 23, and the rack cost 32 ms. [Performance](../docs/performance.md) has those runs.

Event rings from the end of the sitting, in ms after the instant, beside those from 150 nodes:

| p50 | 150 nodes | 300 nodes |
|---|---|---|
| The last gateway has sent its batch | 0.7 | 2.1 |
| The slowest group has two acks | 3.6 | 5.6 |
| The same, for all three | 5.0 | 8.0 |
| An eviction: the wait, and the round trip | 1.5 and 1.3 | 2.1 and 2.0 |
| The picture is whole | 7.1 | 12.0 |

So of 12 ms, 5.6 pass before any design could answer, about 2.4 go to the third member or its eviction, and about 4 to one megabyte crossing the reader's link. The floor
with single collectors stayed at a median of 7.5 throughout, so the network alone does not explain why we went from 8.5 to 12. The gateways sealing 1.4 ms later is part of it.
Their clocks had been left to drift against the nodes' for half an hour by then, which we suspect and did not test.

[A slow link to the reader](a-slow-link-to-the-reader.md) takes it from there, and finds another reason for late seals.
