# A slow link to the reader

## The problem

[Collectors](collectors.md) left a p99 of 23 ms on 300 machines, and a median that had drifted from 8.5 to 12 for no reason that we knew. The next sitting was worse.
Its reader's machine could take in about 160 MB/s, and pictures need 104.

| 300 machines, 20 s each | p50 ms | p99 ms | Refused |
|---|---|---|---|
| The floor, single collectors, 12 s | 9.3 | 24 | |
| The floor, twins, twice | No answer | | |
| cc60870 | 667 | 2,227 | 410 of 2,000 |
| Three variants of it | 1,044 to 2,213 | 1,629 to 2,213 | 592 to 1,049 |

The floor fitted that link and we did not. The reader's event ring showed why. It needs 1,000 shares a second, and was getting 1,350 to 1,600, or up to 14,500 parts
straight from the replicas. We had met this twice and had rules against it, but each rule had a limit that a long queue passed:

- The wait for the first collector doubled only up to 250 ms. Behind a queue of 500, the twin was asked for every share.
- When a share fell silent, every read that was waiting went to the replicas, and so did each that reached its deadline in the queue.

## One read tries first

We thought of a budget of second fetches. But routine hedges would spend it before a real fault came, and a burst large enough for a subscription's
reads doubles a hiccup's backlog. A full link and a dead collector can be told apart, though, by one experiment: fetch *one* share the other way. If the link is
full, the original comes first or close behind, and the wait doubles. If the collector is dead, the copy comes alone, and all the share's reads move at once.
A simultaneous crowd of reads pays one more round trip at a fault. `AReaderWhoseLinkStoodStillCatchesUp` has a link with a quarter to spare stand still for up to 900 ms. The old rules never catch up there.

## Compressing the parts

A megabyte took 6 ms to cross that link. We had [refused to compress batches](compression.md), where a replica has 40 µs in all, and had called parts compact already. But a part is
built once, on one of 300 idle machines, and then all queue at one. So a replica now lays the bytes of a part out by column and runs zstd over them, if the part goes by collectors.

| 400 sensors | Size |
|---|---|
| The benchmark's, which all read near one level | 0.62, in 27 µs, and 13 to decode |
| Rows drawn at random from three micro-PMUs (LBNL), as float32: six channels; twelve | 0.78; 0.82 |

So **the benchmark flatters this by a quarter**. Packing each column's changing bits would have been quicker and given 0.56 here, and nothing where signs and exponents differ, so we left it.

## Where the rest went

We joined the rings of all machines on one clock, by their quickest messages each way. At 50 pictures a second, so that the link had room, in ms after the instant:

| 300 machines, one run of 15 s | p50 | p99 |
|---|---|---|
| The collectors have been asked | −1.1 | 1.5 |
| The last gateway has sent its batch | 2.5 | 3.8 |
| The slowest group's second replica has synced it | 4.2 | 7.8 |
| That row is at its collector | 6.0 | 11.8 |
| The last share leaves, third rows and evictions done | 7.4 | 12.9 |
| The picture is whole | 10.2 | 18.2 |

**The gateways were late because they heard late.** We had blamed drifting clocks. A reader asks 3 ms ahead, and the word takes three hops of over a millisecond.
So most instants were sealed by a regular batch, and those came only every 2 to 4 ms. The table already has the last three of these changes, which on 30 machines gained less than like runs differ.
The first brought its second row to 1.7 and 2.1.

- Where even the quickest ack takes a millisecond, regular batches come twice as often while anybody reads. On 30 machines that took a reader that asks only at the instant from 8.0 and 11.7 to 6.2 and 9.8.
- A replica names the next two awaited instants. The second used to wait for the first one's ack.
- Two batches in flight no longer count as overload.
- The benchmark now declares its sensors evenly spaced, as `gateway` always did for devices. That is a change to the benchmark, worth up to 0.5 ms.

**Evictions.** We replayed the rows' times of arrival under other rules, adding 1 ms for the last hop.

| Rule | Evicts in | p50 | p99 |
|---|---|---|---|
| Any two rows do, as with `frontier = majority` | | 7.0 | 12.8 |
| A fixed time after the second row | 2% of reads | 11.1 | 17.1 |
| **The same** | **5%** | **10.3** | **14.8** |
| The same | 20% | 9.7 | 14.8 |
| A fixed time after the instant | 4% | 10.6 | 14.5 |
| The same, but the replicas trade rows and decide, which saves a hop | 4% | 9.4 | 13.4 |

We had expected much of a deadline, since a group that is early has time to wait. It gains nothing, because the p99 belongs to groups whose *second* row is late. Trading rows would gain
a millisecond for six more messages a group, which is what these machines are short of, so it was not built. We kept the rule and evict in one read of 20. One in ten left groups on two members for 5.1% of the time,
or 3.7% once an eviction stopped counting as much against a replica as a late ack does.

We also thought of sending a share in two pieces, so that the link starts before the stragglers are done. By the same rings it would start 0.6 ms sooner, and ten more messages cost 0.35.

| 30 machines, in turn, 15 to 20 s | p50 | p99 |
|---|---|---|
| The floor, twins | 4.9, 5.4, 4.9 | 6.3, 7.6, 6.0 |
| cc60870 | 6.3, 6.7, 6.2 | 10.2, 11.2, 10.4 |
| With all of this; the second with a gateway killed | 5.4, 5.4 | 8.8, 9.3 |

## Back on 300 machines, and no verdict

The sitting that was to show the gain could not. Of 381 machines 47 did not start, so we filled their places with others of eight cores. And the hosts were overcommitted: in a sample of one second, 60 of 364 machines lost
over an eighth of a core to other tenants, 13 gateways and 3 collectors among them. The floor's latest gateway woke 1.0 ms late at the median, where it had been 0.14. All runs are of 5574446, with the quicker of two readers' machines.

| In order | p50 ms | p99 ms | Ack p99 | |
|---|---|---|---|---|
| The floor, twins, twice | No answer | | | |
| The store, 60 s | 29 | 91 | 24 | Another test ran on 21 of its machines by mistake. |
| With 14 faults, 60 s | 30 | 50 | 24 | So it did for the first 10 s or so. |
| The floor, single collectors | 11 | 19 | | |
| The store, 30 s | 35 | 54 | 28 | |
| The floor, single collectors | 13 | 25 | | |
| Messy traffic, 15 s | 36 | 99 | 30 | |
| 400d48a, 15 s | 60 | 112 | 31 | |
| The store, 60 s | 38 | 78 | 27 | The worst gateways and collectors had swapped machines with nodes. |

No read was refused and nothing collapsed, which is what the new rules were for. But the store took about three times the floor, and we had expected 1.5. One ack in a hundred took 25 ms or more, for the old release too, against 8 in the sitting before.
With a hundred groups, that is one in nearly every picture. Our guess is that some groups had two replicas on starved machines, where our heavier work for each batch tells more than the floor's. Moving the gateways did not help, which fits.
We had no time left on those machines to read their rings, so it is a guess, and a slowdown in the last changes is not ruled out. On 18 quiet nodes, a build from half an hour before matched the one above (9.1 and 8.5 ms against 8.5 and 7.1).

Next time we would start a tenth more machines, measure their stolen time first, and leave out the worst.

## A pair's takeover

The rings of one kill on 30 machines, whose worst answer took 27 ms: 10 of silence, 2 for a peer to vouch for it, 5 for the term, 3 until the standby's first batch is at the replicas, and 6 from there to the reader.
