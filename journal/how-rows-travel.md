# How rows travel

## The problem

An instant is stable once every member of the epoch holds it, and somebody has to find that out. Derecho's answer is
a table in which each replica writes its row to every peer. Over TCP that is two more messages for each batch at each
replica: 600,000 a second at Tidewater's load, beside 300,000 batches and 300,000 acks.

We knew the price before writing any code. The floor, a program that moves the same bytes with no logic, took 15 to
19 cores with no rows between peers and 23 to 24 with them, over 90% of it in the kernel. Waiting for all three
replicas, its p99 went from 3.8–5.6 ms to 6.8–9.0 ms. The budget for the whole product was 20 cores and 5 ms.

## The idea

The rule for delivery needs nothing but rows. It does not matter who applies it, nor by what route the rows came,
since any message may be delayed anyway. So the one who is waiting applies it.

- The gateway needs an answer from each replica in any case. That answer is the row.
- The replicas do need each other's rows, to raise their frontiers and to notice a straggler, but not urgently. The
  gateway puts the rows inside its next batch, which costs 300 bytes and no message.
- The reader is the one in a hurry. Each replica sends it a row when it *holds* the instant, and one sends the data
  too. The reader releases the data when the rows cover it. That is one hop shorter than the mesh, where a replica
  first waits for its peers.

The data is built before anyone knows that it is final, which looked wrong at first. It is safe because the picture
at T depends only on each stream's batches up to its first seal at or past T, and those never change. If the rows of
one epoch of the same term cover T, those batches are delivered. If the term ends first, the reader drops the data and
falls back on a plain read, which a replica answers from its own frontier.

That fallback is what keeps the design small. The fast path sends one reply and never repeats or repairs anything.

## What it cost

A relayed row is up to a millisecond old, and a gateway that pauses takes the rows with it. So a replica never evicts
on relayed rows alone: after 1.3 ms of suspicion it asks its peers directly.

## The three routes, measured

Commit e28bd9f has all three behind a switch, with batches already cut on demand. Each figure is from 6 s of
Tidewater's load at 20 groups, on a 32-core virtual machine. The three runs took turns. The host was short of CPU
during the first two rounds and not during the third, and it shows.

| Route | p50 ms | p99 ms | Cores |
|---|---|---|---|
| The reader combines rows | 1.9, 3.3, 1.9 | 2.9, 20.2, 2.9 | 7.6, 10.4, 7.6 |
| Rows to both peers; a replica answers when final | 2.3, 2.3, 2.0 | 3.2, 7.5, 2.8 | 9.6, 9.3, 9.0 |
| Rows through the gateway; a replica answers when final | 3.4, 3.3, 3.0 | 7.9, 5.0, 3.9 | 9.1, 8.5, 8.3 |

The mesh is nearly as quick as the reader's route while there are cores to spare, and takes about a fifth more of
them. At 100 groups there are none to spare. Going through the gateway alone waits for one more batch, which is a
whole millisecond. We had expected the mesh to lose on lag as well; at this size it does not.
