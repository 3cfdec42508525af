# A crowd's wake-ups

**The problem.** Two hundred subscribers, and fifty readers, should each get a p99 within 10 ms on 12 cores. They took 14.3 and 16.6 cores.
We expected the parts to be the cost. But a replica already builds and encodes a part once for all who ask for the same instant, and building was under a fifth of a node's time with fifty readers.
The largest items in the profile were waking a thread and switching to it: about a third of the nodes' time with subscribers. Every part woke its reader, and every request woke its node.

By estimate, a part of 10 kB needs about 50 µs to be asked for, sent, received and placed. For the subscribers' 100,000 parts a second that is 5 cores, and with two wake-ups for each picture and the ingest, about 9.

## What we tried

Each cell is one run of `bench scenarios/NAME.toml --seconds 2` on 32 virtual cores, with builds paused and the machine not idle. Cores are without the checker's, and no run was confined to 12.

| | `two-hundred-subscribers`: cores; p99, ms | `fifty-readers` |
|---|---|---|
| As it was | 14.3; 11.3 | 16.6; 5.2 |
| A reader sleeps until its last part | 12.2; 7.8 | 15.0; 6.7 |
| **That, and a node lets a crowd's requests gather** | 13.1; 10.1 | 13.7; 7.3 |
| The same, while other work was starting on the machine | | 22.4; 74 |

**The reader** needs every part, so it watches only the socket of the group that came last before, and then takes all that has come. It does so only while every read that it has waits for that node.
So a quick class is never held up by a slow one. On six cores that were nearly full, it saved only a tenth of the readers' time, since replies gather by themselves there.

**The node** moves a crowd's sockets to a second event queue. While that is busy, it is read only in turns that happen anyway, and within 1.5 ms. Batches and rows still wake the node at once.
The cost is that a request for an instant which is already stable may wait those 1.5 ms. The subscribers send few requests, so they should be unaffected. Their third figure is worse than their second, mostly in the readers' own time; we take that for noise, and have not shown it.

We also tried a pause of the whole node until the next millisecond, like 99778b00. At two groups of `fifty-readers` it saved 8% and added 0.8 ms. With 60 light gateways it saved nothing in one pair of runs and a fifth in another. It delays batches, so we did not keep it, and it was not committed.

## Where the other targets stand

These have had no change for speed. The runs at full size shared the machine with other work.

| Load | Cores: nodes, gateways, readers | Median stages, ms: seal, network, sync, stability | p50; p99 |
|---|---|---|---|
| `many-gateways` | 8.5, 10.1, 0.6 | 2.9, 0, 0.8, 0.3 | 4.4; 11.5 |
| Again | 9.6, 11.2, 0.4 | 4.7, 0, 1.1, 0.5 | 7.8; 32 |
| Ten groups with hops of 1 ms | 3.3, 1.3, 0.4 | 0.6, 1.8, 0.2, 0.7 | 3.5; 6.6 |
| The same with 200 chains a second | 7.9, 3.1, 0.5 | 4.4, 1.5, 0.2, 0.8 | 7.0; 14.0 |
| Again | 8.2, 3.2, 0.5 | 4.4, 1.5, 0.2, 0.8 | 7.1; 13.0 |

**Chains** add 3.5 ms where 3 are allowed. All of it is in the seal, which an effect holds until its cause is delivered.

**Many gateways.** With 30 of them on six cores, each woke 535 times a second, at 114 µs each. The nodes' profile is flat: 40% is the kernel, and no function of ours passes 4%.

**Light gateways.** With 60 that seal ahead, the gateways took 1.8 cores and the nodes 1.5. That is over 900 µs for each report, and 8 cores for 400 would allow 333.
A gateway's main thread wakes 228 times a second for its 60 reports, at 103 µs each. Its other threads take another fifth of its time. A replica still walks all its streams several times in each turn.
Our one run with 400 in four groups did not start, because the directory did not answer within a second. The machine was busy, and we did not find the cause.

**A million sensors.** At three tenths of that size, the nodes took 1.9 to 2.2 cores, the gateway 0.7 and the reader 0.4 to 0.8. Three loops that each touch one row of a large table for each record take 29% of the nodes' time: the latest rows, the sensors' tails and the check of claims.
Of 3.5 GB, the benchmark's own process had 1.1, the gateway 0.7, which is 2.3 kB for each sensor, and the nine nodes the rest.

**A subscriber that stays 140 ms behind** was not reproduced. That is eight pictures at 60 a second, which is just where a subscription stops asking ahead and keeps only eight in flight.
So our guess is that it can catch up in that cheaper way, and cannot keep up in the other.
