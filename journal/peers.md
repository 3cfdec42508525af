# Measuring two peers

A lag of a few milliseconds means little until something else has run the same job on the same machine.
We chose Derecho, as the family's own, and ClickHouse, as what a utility would otherwise deploy. Our goal
was twice the rate and half the lag of the better one. The scripts are in [benchmarks/peers](../benchmarks/peers).
This page records the measurements as they were made, before freezeframe itself could run.

## The job

Records are 38 bytes: id, time, flags and six noisy floats. Every sensor reports 1,000 times a second, on
schedule whether or not the store keeps up. There are three copies, on tmpfs. Every 10 ms a picture falls due.
Its lag runs from its instant until its slowest shard has been read, and its bytes are compared with what was
written. To test the comparison we flipped one bit in Derecho's log and hid one row from ClickHouse's answer;
each run reported exactly one missing picture. A pause is `SIGSTOP` on one follower for 2 s.

The comparison leans the peers' way:

- Neither waits for late records. freezeframe may wait up to `lateness`.
- Derecho's records are made inside the sending replica, and its pictures are read there. So it is spared the
  hop from a gateway and the hop to a reader.
- ClickHouse cannot say that an instant is complete, so the writer tells the reader, at no cost.
- A picture is an exact match on time, not each sensor's latest record, and shards' shares are not joined.
- Each peer uses the sharding that suits it, 6 and 36 processes, and not 300.
- The paused replica is never the one that is written to or read from.

One thing leans the other way. The ClickHouse is Debian's 18.16.1, from 2018, the only server that Debian
or conda-forge packaged. Later versions have parallel quorum inserts, which lift the limit we met below.
Do not read these figures as today's ClickHouse.

## Results

A 32-core AMD EPYC virtual machine. Each run is 10 s after 3 s of warm-up. Lags are in ms, and each is the
worst of three runs. The machine was shared: "others" is the cores that other work used just before a run.

| System | M records/s | Fault | p50 | p99 | Longest | Cores | Others |
|---|---|---|---|---|---|---|---|
| Derecho 2.4.1, 2 shards, 1 ms batches | 40 | none | 1.3 | 4.2 | 6.7 | 22 to 24 | 0 to 1 |
| | 40 | pause | 704 | 1,990 | 2,010 | 22 to 24 | 0 to 1 |
| Derecho, 2 ms batches, the two runs that held | 60 | none | 4.4 | 8.2 | 21 | 25 to 27 | 1 to 3 |
| The third run, which fell behind | 60 | none | 1,432 | 6,139 | 6,207 | 31 | 10 |
| All three ended with pictures missing | 60 | pause | 3,829 | 4,685 | 4,751 | 26 to 29 | 1 to 10 |
| ClickHouse 18.16.1, 12 shards, quorum 2, 200 ms batches | 40 | none | 475 | 631 | 681 | 20 to 23 | 3 to 6 |
| | 40 | pause | 1,719 | 2,397 | 2,486 | 21 to 26 | 3 to 6 |

**Derecho is very fast when nothing is wrong.** Its three quiet runs at 40 M had p99 of 2.0, 2.5 and 4.2 ms. Its ceiling
is about 60 M: in short trials 66 M was at the edge (p99 65 ms) and 72 M fell behind. Each node keeps about four cores
busy at any load, so two shards are all that this machine holds.

**One paused follower stops it.** Every run at 40 M stalled for the whole 2 s and evicted nobody, although suspicion was set
to 100 ms. Derecho suspects a node when a write to it does not complete. We think that over TCP a small write completes once
the kernel has it, which a stopped process does not prevent. On RDMA it may behave otherwise.

**ClickHouse holds the rate, at about a hundred times the lag.** It fell behind in all three runs at 52 M (16 shards, with
4 to 7 cores of other work), so its ceiling lies between 40 and 52 M, or a little higher on an idle machine. With a quorum
of two a pause can cost it nothing: two runs had p99 of 526 and 613 ms. The third fell behind, and we did not find out whether
the pause or the other work was the cause.

So Derecho is the better peer when quiet, and the goal comes to 120 M records/s, and a p99 of 2.1 ms at 40 M. That
lag is below the 3.8 to 5.6 ms that 300 processes with no logic at all need on this machine. We should expect to miss
it, and say so. What neither peer does is answer within 10 ms through a pause.

## Tuning, and what we got wrong

These are single short trials.

**Both peers first looked worse than they are, and the fault was ours.** We kept too much, so they spent their time
touching new tmpfs pages; at least that is our reading, for we did not profile. Derecho, with a ring of 2 s, was 1.7 to 2.9 s
behind at 40 M. ClickHouse kept everything, and its lag grew by 1.5 to 1.8 s in each of three full runs. We cut Derecho's ring
to 600 ms, and gave ClickHouse one-second partitions dropped after two, which also bounds its merges. Both then held the rate.
freezeframe's own benchmark keeps 2 s,
so a short retention is fair.

**Derecho then hung at random.** We trimmed its log from the delivery thread. `trim` takes the log's lock and then the
persistence lock, and `persist` takes them the other way round. We moved the trim to the persistence thread and saw no more hangs.

| Derecho option | Seen |
|---|---|
| RDMC, the protocol its README advises for large messages | kept |
| SMC, with slots far above the advised 10 KB | no faster (p99 3.9 and 7.9 ms). A paused node was evicted, twice, with longest lags of 209 and 2,221 ms, but in four other trials a surviving node crashed. This was before we moved the trim, so the crashes may be ours |
| One group for each shard, or one for both | separate groups, kept: p99 13 against 23 ms with 5 ms batches |
| Three shards | nine nodes want more than 32 cores, and no picture arrived (also before we moved the trim) |
| Batches of 1, 2 and 5 ms | p50 of 0.9, 2.8 and 7.9 ms at 40 M |

It ran on libfabric 1.12.1 with the `tcp` provider, the version it asks for, with partition safety on, as its
sample configuration advises for real use.

| ClickHouse option | Seen |
|---|---|
| 4, 8, 12 or 16 shards | this version takes one quorum insert at a time for each table, so 4 shards fell 6 s behind with most cores idle; 12 held |
| Batches of 200 or 500 ms | p99 of 470 and 939 ms |
| No quorum, 8 shards | fell behind at 40 M (before retention), and an ack would mean one copy |
| 16 M records/s, 8 shards, 50 ms batches | p99 362 ms (before retention): less load does not bring it near 10 ms |

Inserts are in the Native format and already sorted by the table's key, (time, sensor). There is one ZooKeeper server.

## Keeping them on the machine

Derecho listens on every address, and has no setting against it. So both peers run in a network namespace that has only
loopback. We found no crash reporter or cloud look-up in this ClickHouse, and we write its whole configuration ourselves.

## freezeframe on the same terms

The peers chose their sharding, so we did too: 20 groups, each with its own gateway. At 40 M records/s that took 13 cores where 100 groups take 19, with a
p99 of 3.0 ms. It held 60 M/s at 10.5 ms and 24 cores, and not 80. So the rate is level with Derecho's, and not twice it. What is left is spent for each
record, on cold memory: three copies are each received, hashed and written to the page cache.
