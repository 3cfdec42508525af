# A hundred scripts

The goal is a p99 of 10 ms with 100 scripts beside the load. `benchmarks/neighbours.py` has each write twice a second, to two groups, with a reader of 200 pictures a second, all on four cores.
They did not fit. Pictures fell over a second behind. In a second run, with no reader of that rate, each group went through nearly 300 terms, and every script gave up after its 10 s and said that its last lines had no answer.

With 40 scripts, on a busy machine, they took 1.6 cores and the nodes 1.6 more than without them. So each costs 0.08 cores, though it writes almost nothing. A script keeps its stream open for a second
after a record, and a picture needs a seal from every open stream. That is a batch to three replicas, and their rows back, for each script and each picture. Half of the time is in the kernel.
A row has an entry for each stream, and finding one was a linear search, at 4% of the nodes' time. That is now a binary search, and is all that we changed.

Once the cores are full it feeds on itself: a script that waits 100 ms for one is closed, which takes a term, and opens again, which takes another.

| Option | Against |
|---|---|
| An idle script seals ahead | Its next record would be late, or be stamped in the future. |
| It closes its stream at once | Two terms for each record. |
| Scripts on one host share a gateway | A service to run. A program can already write many sensors through one. |
| The replicas seal for an idle stream, which asks for a floor before it writes again | A new rule of the protocol, to be modelled first. It is the one that we would try. |

The cost goes with the number of pictures, and with the scripts in each group. We did not measure 100 scripts spread over 100 groups.
