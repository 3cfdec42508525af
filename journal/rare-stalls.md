# Rare stalls

## The problem

The quiet p99 was 4 ms, but about once a minute an answer took 40 to 60 ms, which is enough to miss the p99.9. A killed rack
and a replacement had stalls of the same size, long after the fault itself. We had blamed the hypervisor, or the slice that
the kernel keeps for ordinary tasks, without proof.

## Finding them

**Not the hypervisor.** A thread on each core, above all others in priority, woke every 4 ms and noted when it was late. In a
run with a stall of 49 ms, none was more than 5 ms late. So the cores were running, and something inside was waiting.

We then recorded every context switch of the live threads with its call chain, and listed the waits that were not in `epoll`.
A second view cut a CPU profile into slices of 20 ms, and listed each thread that was far above its own average. They showed
three causes, none of which we had guessed.

| Cause | Evidence | Remedy |
|---|---|---|
| A live thread's `malloc` grew its heap with `mprotect`, which waits for every thread that is using the address space. Other live threads then waited for that heap's lock. | Waits of 3 to 8 ms in gateways and in all the reader's threads at once | Heaps grow 64 MB at a time |
| A replica that was catching up did so at real-time priority, on two cores that 20 others share | The `network` stage's p99 was 24 ms after a rack restarted | A replica that is 50 ms behind its group runs at ordinary priority, on any core |
| Any change to the catalogue made each gateway build its map of 40,000 names again, and the live thread freed the old one | 20 ms in `std::map`'s destructor, always 0.67 s after `replace` | Versions [share their sensors](many-sensors.md) |

With the first two remedies the longest stall of `rack-killed` fell from 39 and 62 ms to 10.5 ms, in single runs of 8 s.
With the third, the worst answer of `replacement` fell from 27 to 5.3 ms.

Those three are gone, but stalls are not: about one run of 60 s in two still has an answer of 25 to 130 ms, which we have not traced.

## The hypervisor does set the p99

Over runs of 60 s, the p99 follows the time that the hypervisor kept from the machine. With the plain load and at most one replica struck, runs that lost under 3 s, of
about 2,100, had a p99 of 4.4 to 4.9 ms. Those that lost 9 to 24 s had 6 to 8. Every answer waits for all 32 cores, so it waits for whichever is woken last.

## What gained nothing

A node's profile is flat, so we expected much from fewer misses of the TLB. Four builds ran side by side on 8 cores each, at
20 groups, and changed places twice.

| Build | Cores | p99 ms |
|---|---|---|
| The C library's allocator | 4.0, 4.0, 4.1 | 3.0, 2.9, 2.9 |
| jemalloc | 3.9, 4.1, 4.3 | 2.8, 3.1, 3.0 |
| The same, with huge pages for the heap | 3.6, 4.1, 4.2 | 3.2, 2.9, 2.8 |
| The same, with the program aligned and advised for huge pages too | 3.8, 4.0, 4.0 | 4.2, 3.8, 3.0 |

None is outside the noise, so the allocator stays. The digest is the largest single function in a node, at 6% of its time. Keeping
both its chains in registers took it from 4.8 to 4.2 ns a record at best: it is bound by its arithmetic, which is part of the format.
Over a third of a node's time is the kernel's: waking it, TCP, and copying into the page cache.

Gateways one priority above the nodes lost again, now with a third of the machine idle: a p99 of 9.1 and 7.0 ms against 4.5, and 23 cores against 20.

`bench` now shares the cores out by each process's measured work, since fixed weights fitted only one scenario. In one pair of runs of
`tidewater` the p99 was 4.5 ms against 4.9, which is within the noise. We have no clean pair for the heavier scenarios.
