# Calls and wake-ups

**The problem.** A group made several times the floor's system calls and wake-ups. This entry is about what costs for each batch, message and picture, and not for each record.

All figures are from four cores of a virtual machine that was busy with compilers. Unless a table says otherwise, the two builds ran at the same time on the same cores. Two equal builds then agree within 1%.
Nothing here was measured at 300 nodes.

## One second of ten groups

`tidewater --groups 10` took 513 ns a record, and the floor 175 on the same cores. These are from event rings and from `perf record` on the tracepoint of system calls, before any change.

| A node's turn | Each second | Time in the turn | The floor |
|---|---|---|---|
| A batch: two receives, two writes, an ack, and for half of them a reply to the reader | 6,000 | 135 µs | The same number, with one receive and one write |
| A reader's request, and a word to the gateway that its instant is awaited | 2,700 | 37 µs | None |
| Heartbeats, timers and finished jobs | 1,200 | 35 µs | None |

The gateways woke 5,700 times, 3,100 of them only for rows. The reader sent 3,000 requests and took 3,000 replies. A wake-up costs about 20 µs outside the turn.

The kernel took 0.82 cores, against the floor's 0.65 in all. So in lock step **the kernel is not the gap**, which we had expected it to be. A node's own code takes about 47 µs for each turn, apart from the work on records.
That is spread over a hundred functions, and seems to be mostly waits for memory: the dearest are trivial ones that happen to touch some part of the heap first.

## For a batch

| Change | Nodes' cores, before and after, three pairs at six groups |
|---|---|
| A replica's small tables lie inside it, and the row table keeps each epoch's least counts | 0.68 and 0.67; 0.70 and 0.69; 0.82 and 0.81 |
| Together: one receive straight into the batch's memory, one `pwritev`, an encoder that grows its vector once, and row tags with no allocation | 0.82 and 0.78; 0.78 and 0.75 (two pairs) |

The first is hardly outside the noise. These were made too, and **not measured alone**:

- Two replicas tell the gateway of an awaited instant, and not three. One would save twice as much, but if it straggled, the instant would wait for a regular batch.
- A node gives a turn only to the groups that have news or are due. Before, each message to any group ran every live group and the directory.
- A replica prefetches its state when a message comes, and a scan keeps open the file that says how long it has waited for a core.

**What gained nothing:** huge pages for the heap (5% worse), a larger thread cache with no fast bins (the same), and static linking (2%, since `bench` already gives its nodes equal addresses).

## For a picture, with many readers

Each reader asked all three replicas, so a group's messages grew by six for each reader and picture. Fifty readers also made the gateways cut a batch every millisecond.
And a subscription did not ask for many instants in one packet, as we believed: the window that protects a group which is behind held each back until the one before was answered.

| Option | Why not, or why |
|---|---|
| Every reader subscribes to the rows | That is two messages for each reader and *batch*, which is no fewer. |
| Readers in one process share their requests | It would speed up only the benchmark. |
| A subscription that stands at the replicas | It needs state to renew and resume. Letting instants that are well ahead through the window removes most of the same packets. |
| **In a crowd, ask one replica, which hears its peers** | It costs six messages for each awaited batch, however many read. It is the plain read that the protocol already has, with no receipt, so the model is unchanged. |

The replicas decide what is a crowd, since only they see all the readers. Two groups, in turn, with the batch's new encoding also between the two builds:

| | Cores before | After | p99 before, ms | After |
|---|---|---|---|---|
| `fifty-readers` | 3.5, 3.8, 3.6 | 2.9, 3.1, 2.8 | 12, 50, 6.8 | 4.5, 4.8, 4.4 |
| `two-hundred-subscribers` | 3.7, 3.8, 3.9, which is all that there was | 2.2, 2.3, 2.4 | 17,000, 348, 377 | 11.8, 13.5, 14.7 |

**The cost.** The median of `fifty-readers` rose from under 1.6 ms to 3.2, since a crowd's instants share batches that are 3 ms apart. On a real network a crowd also pays one more hop.
A paused replica costs its readers 1.5 ms past their usual lag, and a round trip. Collectors keep the old way for those reasons.

## For many writers

Each ack had an entry for every stream, and each batch carried three such rows back. Past four streams an ack now has only its writer's entry, and one writer in each millisecond gets the whole row to pass on.
The writer's rule for an ack is unchanged, since within an epoch each stream's count stands alone. With 16 light gateways on one group, the nodes took 0.74, 0.82 and 0.80 cores against 1.00, 0.96 and 1.01.
Other changes to the gateway lay between those builds. With 40 gateways both builds filled the four cores, and we saw no difference. A replica still walks all its streams several times in each turn.

## Fresh memory

We did not reproduce the collapse of `tidewater` with no fault. On our machine a fresh page took 2.2 to 2.5 µs throughout 3 GB, so its memory was not slow.
We did count the kernel's allocations of pages at ten groups, second by second: 123, 133, 90 and 47 thousand, and then 10 to 26 thousand, which includes the sockets' buffers. Page faults were then under 200 a second.
So the steady state is nearly clean, and the start is not: at 100 groups it takes about 14 GB of new pages in three seconds, which is probably the logs growing to their retention, written on the live thread. That is the best suspect, and is not proven.

With rewriting, the heaps are trimmed under a steady load, probably because the jobs' memory looks idle between jobs. Five groups had about 5,000 page faults a second. Keeping what is taken again at once also kept what a second stall had taken, which a test forbids, so we left that out.

## Not built

- **A twin collector that gathers only rows.** It saves one part for each group and picture, and adds a round trip whenever the twin is needed. That trade needs real machines.
- **Replicas that evict a straggler on the asker's authority.** By counting hops it saves one, and costs six more messages for each awaited batch. Most of the gap to `frontier = majority` is the wait before the eviction.
