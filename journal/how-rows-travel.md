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
