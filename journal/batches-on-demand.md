# Batches on demand

## The problem

The first working system cut a batch every millisecond, as first planned, and could not carry its load. At 50 groups it
took 17 cores, so 100 groups needed more than the machine had. The profile had no villain. A node spent 77 µs on each
batch of 400 records, spread over a wake-up, TCP, the codec, the protocol and the log, all on cold caches because
ten nodes share each core. About two thirds of that was for each batch, whatever its size.

## Options

| Option | Batches a second, each group | What it does to lag |
|---|---|---|
| Trim the code and keep 1 ms | 1,000 | Nothing, but the floor alone takes 13 to 19 cores at that rate |
| A fixed period of 2 ms | 500 | Adds up to 1 ms to every answer |
| Cut when someone waits, and otherwise every 3 to 4 ms | about 330 at 100 pictures a second | Adds nothing to a read that is asked ahead; acks take about 2 ms longer |

At 100 pictures a second, nine batches in ten sealed an instant that nobody had asked about.

## What we chose

The third. A replica knows the least instant that a parked read or an awaited cause needs, and tells the writer in
its row. The gateway cuts as soon as its seal can reach that instant. A read that is not asked ahead pays one more
hop, from replica to gateway, which mostly overlaps the wait for the sensors' next report.

Three details came with it.

- **Demand must not feed overload.** Each unacked batch lengthens the least time to the next, so a busy group falls
  back to larger batches by itself.
- **The unawaited period is drawn at random**, from 9 to 16 sixteenths of 4 ms. Otherwise sensors that report on
  the same millisecond make all 100 groups send on the same one too.
- **Silence had to be counted differently.** It used to start only once a stream's last batch was known to be delivered.
  That news comes with the next batch, which a dead gateway never sends, so a standby would have waited 7 ms longer.

We also tried other unawaited periods, in single runs. At 3 ms the machine was too near full and the p99 was 25 ms. At 6 ms
(commit d4beff9) it took 1.5 cores less than at 4, but the median rose by 0.3 ms, a standby's takeover missed its 20 ms,
and the tests of a sensor's move saw the frontier stand still for 13 ms. We went back to 4, and later let it [grow while acks are slow](a-crowded-machine.md).

## Wrong guesses

We expected about 16 cores, and the first run took 24. The work for each record, which we had put at 5 ns on a node
and 25 ns in a gateway, was nearer 70 and 150 on cold caches.

We also took the first collapses for a plain lack of CPU. They were worse than that. Once a node fell behind, each
live picture became a scan of hundreds of batches, which kept it behind: 35 to 40% of all time went to such scans,
and no read was answered until the load stopped.
