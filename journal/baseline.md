# The baseline

The tag `baseline` is commit 9a7b65d, the first that we saw hold 40 M records/s on 300 processes with every read answered,
no wrong answer and no lost record. Logs were on tmpfs. That first run had a p99 of 134 ms on 24 cores, beside a compiler. The
commits just before it cut a batch every millisecond, and fell behind at that load: see [batches on demand](batches-on-demand.md).

## Against the first release

| Where | Build | p99 ms | Cores |
|---|---|---|---|
| 100 groups on 32 Zen 5 cores, 8 s | baseline | 34, 23, 225 | 26.1, 25.8, 27.9 |
| The same machine, minutes earlier, 60 s | c05d084 | 4.4, 3.8, 3.9 | 19.1, 18.9, 19.1 |
| 30 groups on 32 Zen 3 cores, 5 s, taking turns | baseline | 26, 33, 4.6 | 20.8, 20.9, 15.8 |
| | 77f0490 | 32, 5.5, 3.6 | 19.1, 11.9, 11.2 |

The second machine's host was short of CPU in three of the six runs, which are the three slow ones. Only the last pair
compares the builds: a fifth less lag, and three tenths less CPU. That machine never held 100 groups in our runs, the last of which
was before the storage and overload work.

## Where the gain came from

Lag at full load turned out to be mostly a matter of slack. At 26 of 32 cores some core is always full, and at 19 few are.

1. [Reading a steady batch once](building-a-picture.md), without decoding it.
2. [Sharing the cores by work, in pairs, and linking statically](scheduling.md).
3. [Not feeding an overload](overload.md).

## What is still slow

A gateway costs about 170 ns a record on cold caches, with its system calls and the simulated sensors. Records that arrive out
of order, and a standby's, take a slower path, and those scenarios do not fit 32 cores at full load.

One run had 4,000 causal chains a second on 10 groups, with replicas paused and killed, for 255 s. It checked 2.04 M links and found none
broken. But it fell far behind: 3,256 of 25,500 pictures were answered, and 76 M records were rejected as late or for their causes.
So it shows safety under overload, and is not the million chains at full load that we wanted.
