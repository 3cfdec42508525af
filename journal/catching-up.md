# Catching up

**The problem.** Once a machine was about 85% busy, one fault could leave the cluster behind for good. `chaos.toml --groups 15` on five cores showed that in every run, about 14 s in.

We sampled each thread's time on a core and its wait for one, and each stream's seal, unacked batches and batches a second. All figures are single runs on a machine that was also compiling. They show sizes, and not small differences.

## The loops

| Being behind led to | Evidence | Now |
|---|---|---|
| A learner gave up real-time priority to catch up, and then starved. At the next fault its group needed it. A restart had never had the priority. | Ten of 45 nodes were ordinary and runnable in every sample for 20 s. Groups had no ack for up to 6.5 s. | It keeps the priority and yields after each turn. Nodes and gateways start with it. |
| A node whose upkeep starved slept for up to 32 times each turn. Others took the core, and it was evicted. | Up to 25 nodes were asleep. | The upkeep borrows the priority after half a second, for a quarter of a core. |
| One stalled group held every other's seal through causes, and a held stream cut a batch every 4 ms. | From 175 batches a second to as many as 600. Gateways went from 0.36 to 0.62 of a core. | A stream rests for an eighth of how far behind it is, up to 64 ms, unless an effect waits for the batch: 11 to 25 a second. |
| A slow answer about a cause brought the question to all three replicas, and a search of their logs. | Searches took up to 1.5 of five cores. | A writer is overdue by the usual round trip, counted from when the question left. A general stall repeats 400 letters a second, and not 2,500. |
| A full link looked cut, so every connection was dialled again each 40 ms. | One host dialled 620,000 times in 100 s. | Links that carry no stream share 100 attempts a second. |
| A reader took waiting collectors for dead, and asked all 300 replicas as well. | Its link went from 11,000 packets a second to its limit of 37,000, and stayed there. | A waiting collector says that it is alive. |
| Every group built every picture, though one group refused them all. | | After eight refusals in a row, a reader asks that group first. |
| With a lag over 16 ms, most live reads were held, and then built from the past, two at a time. | By reading the code. | The window covers twice the usual lag. |

## What each gained

| `chaos.toml --groups 15`, five cores | Reads refused | Longest stall |
|---|---|---|
| Before, 35 s and 26 s | 60% and 46% | To the end of the run. The first rejected 967,863 on-time records. |
| Resting streams alone | 56% | To the end of the run |
| With the first two rows too | 7% | 3.5 s |

We had expected fewer batches to be enough. They were not, since scans and the checker took what was freed, and the starved nodes got no more. The rows about links were not measured apart.

**What failed.** A first rest of up to 125 ms let an open draft wait long enough to be spooled twice. It also slowed a stream that was gaining quickly, so there is no rest once the seal can gain as much as the rest is long.
Asking the laggard first after refusals for a full link kept that link full, so only `unstable` counts.

**Cost.** While a stream is behind, acks of its other sensors take up to 64 ms longer. A node that catches up competes with live ones on its machine, a turn at a time.
