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

