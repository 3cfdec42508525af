# Waiting and sending

## The problem

Three hundred nodes each take a batch every millisecond, and all of them with their gateways must fit 20 cores. The floor
spends over 90% of its CPU in the kernel, so the system calls of one batch are the budget: a node should wait once,
receive once, write once and send once.

All figures here are from one 32-core virtual machine that was busy with compiles. CPU times held steady under that;
tail latencies did not, so they decide nothing below unless the gap is large.

## Asio or epoll

We did not build the Asio version. Its usual read tries `recv` first and waits only after `EAGAIN`, which is a wasted
call for each batch, and it wants a buffer for each connection, of which a reader has up to a thousand. A machine also
needs a *turn*: all that has arrived, then one decision, then one send for each peer. That is a loop around
`epoll_wait` already, and it took about a hundred lines. Every read lands in one buffer for the whole loop, and a short
read is taken as proof that the socket is empty.

## epoll or io_uring, and the cost of a timer

`bench/io/socket_paths.cpp` in f3f9f7f runs just the system calls: 20 gateways send 10.5 KB to each of 300 nodes every
millisecond over loopback, and each node answers with a row. The figure is CPU for each batch and replica, in µs, in two
runs with real-time priority and one without.

| Way | Node | Gateway | Node, ordinary priority | Gateway, ordinary priority |
|---|---|---|---|---|
| epoll, no timer | 11.5, 11.5 | 11.5, 11.2 | 17.7 | 15.6 |
| epoll, a timeout on each wait | 12.0, 11.3 | 11.7, 11.1 | 20.1 | 16.6 |
| epoll, a timer descriptor moved only when it must be | 12.9, 12.5 | 11.5, 11.2 | 20.9 | 17.8 |
| io_uring, one call for each batch or each 15 sends, no timer | 11.8, 11.2 | 11.8, 11.0 | 18.3 | 11.9 |

io_uring saves entries to the kernel, and those are not the cost: TCP and the wake-up are. Its one gain, for a gateway at
ordinary priority, is probably that the nodes it wakes cannot preempt it between sends. Equal real-time priorities give
that too. It is also forbidden in many containers, so it would have been a second path to keep. We kept epoll, and never
built io_uring into the product.

The timer was a wrong guess. A node's deadline slides ahead of it and is seldom reached, and setting a timer is dear in a
virtual machine, so the first version (f3f9f7f) kept one timer descriptor and moved it rarely. That cost a microsecond
*more* than handing the kernel a timeout on every wait, which is also less code. `epoll_pwait2` it is.

## Scheduling

The last two columns above were the larger finding. With ten processes to a core, how they are scheduled matters more
than which calls they make. [Scheduling](scheduling.md) has those runs. A loop takes the lowest real-time priority where it
may, and is pinned only while it has it and only where nodes crowd a machine, since a pinned process cannot escape other work.

In the product, at 15 groups (so with no pinning) and beside over a hundred runnable compilers, answer lag p99 was 2.3, 2.8 and
6.7 ms with the priority and 71, 236 and 27 ms without.

Background lanes are `SCHED_BATCH` and niced, not idle. An idle thread can starve on a busy machine, and then retention
stops and the disk fills.

## Congestion control

A profile showed time in BBR, this machine's default. Asking for cubic changed nothing that we could measure (node 11.5 to
12.5 µs against 11.7 to 12.7, three runs). We kept it on an argument alone: BBR paces a batch out and now and then
shrinks its window to four packets, which is less than one batch on an ordinary network.

Unix sockets between processes on one machine would be cheaper than TCP. We left them out: no real deployment would
gain, and a figure from one machine would no longer say anything about many.

## Page faults

They were 13% of one profile, nearly all in threads that build ranges: the allocator gave each large buffer back to the kernel. A
node now keeps up to 16 MiB. At 15 groups that took 5.6, 5.5 and 5.8 cores to 5.1, 5.3 and 5.4, for under 1 MB more a node.

## What TLS costs

`bench --groups 15 --seconds 4`, 6 million records a second on tmpfs, in three alternating pairs at 5ce5720:

| | Answer lag p50 ms | p99 ms | Cores |
|---|---|---|---|
| Plain | 1.25, 1.22, 1.17 | 6.7, 2.8, 2.3 | 8.0, 7.8, 7.3 |
| Mutual TLS | 1.33, 1.43, 1.36 | 2.2, 2.4, 4.0 | 8.9, 9.0, 8.7 |

That is 0.15 ms and 15% more CPU; the p99s differ by less than the noise. The 1.2 cores are for 0.5 GB/s, encrypted and
decrypted, so Tidewater's load would take about 8 more (extrapolated).

OpenSSL reads from the loop's buffer and writes into the connection's queue, so TLS adds no system call.
