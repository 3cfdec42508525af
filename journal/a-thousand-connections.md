# A thousand connections

`gateway` took 1.5 million records a second for each core from concentrators, and 0.1 to 0.5 million with one PMU on each connection.

## Where it goes

At 1,000 devices and 60 frames a second, `perf` put 47% in `recvmsg` and 13% in `epoll`. Two thirds of the read is the acknowledgement
that TCP sends when a read empties the socket. The rest is mostly cache misses, since each device is touched once in 17 ms.

A program that only reads 1,000 loopback sockets, with frames of 76 bytes, gives the floor. These are microseconds of CPU on a busy virtual machine.

| Design | Frames a read | A read | A frame |
|---|---|---|---|
| `epoll`, then `recvmsg` | 1 | 4.8 to 6.9 | 4.8 to 6.9 |
| No `epoll` | 1 | 4.5 | 4.5 |
| No `epoll` and no arrival times | 1 | 4.4 | 4.4 |
| Delayed acknowledgements (`TCP_QUICKACK` off) | 1 | 3.7 | 3.7 |
| Reading less often | 4 | 7.5 | 1.9 |
| Reading less often | 16 | 10 | 0.63 |

We had expected the system call and `epoll` to be the cost, and io_uring the cure. They are the smaller part, so we did not build that. Delayed acknowledgements
gave 1.5 µs at best, but the kernel leaves that mode whenever its timer fires, and they hold a device that uses Nagle's algorithm back by 40 ms. Only reading
less often gets under a microsecond.

## Reading less often for nothing

A fixed interval of 16 ms would add that much to every answer. But a seal follows its group's *slowest* device, so a frame from one that is 60 ms quicker is not
needed for 60 ms. Each device therefore rests for half its lead, since Nagle's algorithm can make a frame wait through two rests. Only the slowest are read as they
come; and at a million frames a second they too rest for 4 ms, because a saturated gateway delays answers by more.

The first plan also held back the gateway's "all that arrived by now is offered". That adds the longest rest to every answer whenever one PMU is silent, which in a
real fleet is always. It is not needed. A device rests only while its last frame is younger than `lateness`, and the seal cannot pass that frame any sooner. The price is one corner:
for a second after an operator lowers `lateness` below the slowest device's delay, a resting device's frames may be late too.

## What it gave

`benchmarks/devices/connections.py build/freezeframe 1000x60 1000x240 1000x1000 --senders 10`, in million records a second for each core. The old and
the new were run in turn, three times, on a quiet virtual machine of 32 cores. The devices' own delay is 80 ms.

| Frames a second | Before | After | Lag p50 before, after (ms) |
|---|---|---|---|
| 60 | 0.10 to 0.13 | 0.08 to 0.11 | 88, 82 |
| 240 | 0.24 | 0.25 to 0.26 | 96 to 104, 85 to 89 |
| 1,000 | fell behind | fell behind | |

The aim of a million is missed. At 60 frames a second no lead is long enough for two frames to gather, so nothing changed, and the floor above allows only 0.2. At 240
the slowest third of the devices are still read frame by frame, and fill the core. At 1,000, on another machine that was busy, the new one kept up at 1.07 to 1.29 with a lag of 103 to
141 ms, where the old one fell 7 s behind; so it is at the edge. Each frame there is a packet of its own, which costs about 0.4 µs to free however seldom it is read. An allowance of
16 ms in place of 4 gave 1.14 to 1.31, which is no different. What is left is to read on several threads, which buys a higher rate and no lower cost.

In four of the six runs at 60, old and new alike, answers waited out the whole `lateness`. We did not find out why.

## io_uring, datagrams, and more waiting

We had dismissed io_uring without trying it, so `benchmarks/devices/read_floor.cpp` now reads 1,000 sockets in ten ways and does nothing else.
These are microseconds of CPU a frame, over three runs on a busy virtual machine. The aim of a million records leaves 1.0 for everything.

| Design | 60 frames a second | 240 |
|---|---|---|
| TCP, `epoll` | 6.4 to 6.6 | 4.0 |
| TCP, io_uring, one receive that never ends | 6.1 to 6.7 | 3.8 to 4.1 |
| TCP, read every 40 ms | 2.4 to 2.8 | 1.2 to 1.4 |
| The same through io_uring | 2.1 to 2.7 | 1.2 to 1.4 |
| TCP, read every 200 ms | 0.85 to 0.93 | 0.60 to 0.66 |
| UDP, `epoll`, read until empty | 2.3 to 3.1 | 1.9 to 2.8 |
| UDP, `epoll`, `recvmmsg` | 2.4 to 3.3 | 2.0 to 2.7 |
| UDP, `recvmmsg` every 40 ms | 1.8 to 2.3 | 1.0 to 1.1 |
| UDP, all to one port, `recvmmsg` | 0.9 to 1.6 | 0.59 to 0.75 |

io_uring first seemed three times cheaper, at 2.2 against 7.3. But the kernel completes only a few dozen receives at each call, so that reader was
falling behind and frames were gathering. Once it kept up, the gain was gone. The cost is the acknowledgement and the packet's cold memory, and no interface avoids those.
The gateway's own work adds 0.65 µs at 240 frames a second. So at a PMU's usual rates the aim is out of reach even with pictures 200 ms late, and we built neither.

That leaves waiting. We let every device gather for 16 ms from 240,000 frames a second (4cace42), and ran it in turn with the present plan at 1000x240.

| | Cores | M records/s for each | Lag p50 (ms) |
|---|---|---|---|
| Only a device's lead | 0.74 to 0.97 | 0.25 to 0.33 | 86, 90, 106 |
| And 16 ms | 0.64 to 0.67 | 0.36 to 0.37 | 98 to 99 |

A third of a core is cheaper than 10 ms on every picture, so we took it out again.

## Sealing past a report

A subscription's instant lies up to 1 ms after the report's own, and the seal stopped at the report. So each picture waited for the next frame: 98.6 ms on a path
of 80. A gateway may now promise that its sensors are evenly spaced, and each counts as having reported for half a period more: 81.8 ms. It is a promise and not the default, since a
rising sensor may send two records close together. We first added that half to the least of all reports. But a sensor that is moving between groups
holds the seal at an instant that is no record's, and ten of twelve runs of a pair under moves then had a late frame. It is now added to each record.
