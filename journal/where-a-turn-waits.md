# Where a turn waits

**The problem.** A record of `real-fleet` cost 0.74 of what it did in 0.8.0, and the aim is 0.55. The last profiles were from an Intel machine, so we took them again on AMD, and tested each cause by itself.

**The outcome.** **The aim is missed.** The changes here take 1% off the fleet, and 3 to 4% off lock step. Only one thing that we tried is worth more than 2%: sending [no batch between pictures](fewer-turns.md#resting-for-busy-replicas).

## Method

Five cores of a virtual Zen 5, with no hardware counters, whose other cores were compiling. The program was made to see no AVX-512, unless a line says otherwise.
Variants ran **at the same time on the same cores,** with three to five groups each, and with the chains, the range reader and the read-back scaled to those. Equal builds agree within about 1%, but one build took from 716 to 1,033 ns as the machine's load changed. So compare figures only within a row.
A change's own gain is the fall in its functions' samples. Rows marked * ran with no batch between pictures, in both variants.

## The profile against the budget

One profiled run of eight groups, which took 1,033 ns a record. The second column scales it to the 880 of a quiet machine.

| ns a record, for three copies | Profiled | Scaled | Budget |
|---|---|---|---|
| Replicas' turns, checks, keys and pictures | 321 | 266 | 125 |
| Rewriting and hashing, of which the kernel is a third | 236 | 196 | 150 |
| The gateway's records and turns | 157 | 130 | 70 |
| The kernel, on the live path | 252 | 209 | 160 |
| Readers | 47 | 39 | 35 |
| Simulated sensors, and their reports | 49 | 40 | 50 |

So on AMD the replicas' turns are furthest from their budget. With no batch between pictures, a node wakes about 315 times a second:

| For | Each second | µs in the turn |
|---|---|---|
| A batch | 125 | 145, or 200 with a picture |
| A reader's request | 88 | 55 if it tells the gateway, and otherwise 35 |
| A worker's job that has finished, or a timer | 25 | 30 |
| A peer's heartbeat | 16 | 55 |
| The poll of an idle side stream | 10 | 55 |
| The directory's question. That is under a retention of 4 s; under a long one it comes every 2 s. | 7 | 115 |

## What gained

| Change | ns a record |
|---|---|
| A frame of over 256 kB has its length read first. Its start had been moved once, and its middle copied. | In lock step, 317 and 314 became 305 and 304 * |
| A slice's picture is sized from its marks, with no search of the values | 2.4 became 0.5 * |
| A sheet's heads are fetched together. Each column's width says where the next begins, so the misses had come one after another. | 4.6 became 2.5 * |
| A node's connections are in a flat table | 3.9 became 2.3 * |
| The last part of a run is fetched before it is needed, and not just as it is copied | 6.5 became 5.5 * |

Together, on `real-fleet`: 738, 716 and 820 became 729, 715 and 809. In the second round both builds fell two blocks behind with their rewriting.

## What a turn waits for

We took the registers with each sample, and worked out the address that the instruction before it had read. A third of a node's samples then fell on some 900 lines of the heap, which are the same in every turn. **We took that for misses of data, and were wrong:** fetching the lines of the largest objects ahead made nothing else quicker.

Reading the 2,100 hottest lines of *code* after each wake-up did: the rest of the live thread took 45 ns less, of 310. But the reading itself took 43. Those lines lie on 415 pages, and huge pages do not help, perhaps because the host maps the machine in small ones.
So a turn waits mostly for its code. Laying that together is worth [1 to 3%](a-calm-turn.md#what-a-cold-turn-waits-for), and running less of it means fewer turns.

| Tried, and not kept | All CPU |
|---|---|
| No batch between pictures, with AVX-512. The median picture came 0.1 ms later, and the median ack after 6.2 ms in place of 3.7. | 0.84, 0.85 |
| At each wake-up, prefetch the loop's, the replica's and the store's own objects; or load them; and the stack too; and 45 kB of the heap beside them * | 1.00; 1.01; 1.00; 1.01 |
| At each wake-up, read the hottest code * | 0.99 |
| The program's file in huge pages, which all nodes share; huge pages for the heap * | 1.01; 1.00 |
| An `operator new` with a list for each size, which checks nothing and gives nothing back * | 0.98, 1.00 |
| The gateway fetches each sensor eight records ahead as well; or 32 at once in place of 128; or by loads, in case prefetches are dropped * | Its `take` moved by 2 ns at most, of 28 to 34 |
| A replica foresees a reader's next instant from its period, and names it in an ack that it sends anyway * | No message was saved, since this reader draws each instant at random. By count it would save 30 ns with a steady one, which can subscribe instead. |

## Not built

- **Writing a new block over an expired one.** New pages and freeing them take about 40 ns in memory. But a long retention drops a minute's blocks at once, and their pages have long left the cache. So one spare file would help only a benchmark.
- **A cheaper hash with AVX2.** It takes 35 ns, of which three quarters are a loop of 164 instructions that needs 160. Sharing steps between two chains' products would save one in twenty.
- **Hashing a batch across its streaks,** so that each lane follows one sensor. By the profile it would save 10 of the 47 ns that lock step pays under a short retention. It would be a second way to hash a batch, and 120 M records a second would still be out of reach.

A node's kernel sends a bare acknowledgement for each batch, which takes up to 9 ns. We did not try to hold it back.
