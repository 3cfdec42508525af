# What we take from the family

freezeframe has two ancestors, the Freeze-Frame File System and Derecho. Other systems have solved
parts of the same problem: making an instant final, and storing phasor data. We read their sources and
bug reports with three questions. What makes a past instant final? What happens to a late write? What
does one slow node cost? This page cites only what we opened. [peers.md](peers.md) has measurements.

| System | An instant is final when | A late write is | One slow replica costs |
|---|---|---|---|
| Freeze-Frame FS | the server's clock has passed it; by sensor time, never | appended | (no replicas) |
| Derecho, Cascade | all members have persisted what was sent before it | impossible: time is the sender's | its shard, until it is suspected |
| CockroachDB | the range has closed it, by default 3 s later | forbidden beneath the closed time | |
| TiKV | a quorum confirms the leader's resolved time | | once, many other stores |
| Scalog | (positions are final, not instants) | given a later position | its shard's cut |
| BTrDB | never; a version is | inserted, as a new version | |
| openPDC | its frame is full, or the lag time is up | discarded | |
| freezeframe | every stream's delivered seal has passed it | rejected, and kept in the late log | one view change |

A blank cell is something we did not read.

## Freeze-Frame File System

Read: `songweijia/fffs` at f216dcd, its README and the block log, `JNIBlog.c`.

Each block is a log whose entries carry both a hybrid logical clock and a time parsed from the user's
data. A read at T searches for the last entry at or before T, and builds the view only then.

**We take** the centre of it: history is the log, nobody plans a snapshot, and a record keeps both times.

**We leave** the two separate timelines. A read by the hybrid clock is refused if entries might still
come (`find_or_create_snapshot`), so it is final, but it tells when the server heard, not when the
sensor measured. A read by the user's time has no such refusal, and searches the log as though records had
arrived in order. The fault analyst needs finality and sensor time at once. So we merge the two into one
stamp, and pay for it with seals and the `late` error. We also add replication, which its README says
to turn off.

## Derecho

Read: `Derecho-Project/derecho` at a2d483f: `multicast_group.cpp`, `view_manager.cpp`,
`persistence_manager.cpp`, `Persistent_impl.hpp`, the sample configuration. We also ran it.

**We take** the shared table. Each member publishes a row of counters that only rise, and anyone works
out what is delivered by taking a minimum. A newer row replaces an older one, so rows batch for free
and a lost one does no harm. We take the shape of its membership change too: wedge, agree where the
ragged edge ends, install. That is our term.

**We leave** four things.

- *Its frontier.* A timer thread sets it to the wall clock, or to the oldest message not yet persisted
  (`check_failures_loop`). That works because Derecho stamps messages itself. Sensor times come from
  outside, so ours comes from the gateways' seals, and moves when a batch is delivered, not on a timer.
- *One order agreed among senders.* Senders take turns, and an idle one must send null messages. Our
  streams have one writer each and batches sort by their own contents, so there is no order to agree on.
- *Suspicion as a death sentence.* The suspect throws and ends, and the view is shared by all shards.
  With eviction so dear, timeouts must be long: 2 s built in, 100 ms in the sample. Our evicted replica
  stays on as a learner and the view is one group's, so we can afford to be wrong within milliseconds.
- *Polling threads.* They give it excellent lag, but we measured four busy cores for each node. We must
  test 300 nodes on one machine.

## Cascade

Read: `Derecho-Project/cascade` at 8348faf, `get_by_time` in `persistent_store_impl.hpp`.

**We take** its rule that a read by time first checks the frontier, on the replica that serves it.

**We leave** its answer. A time in the future, a time not yet stable and a time before any data all return
the same invalid object, at once. A caller cannot tell "ask again" from "there was nothing". Our read waits
up to the caller's bound and then says `unstable` (P6). We also leave its switch for reading unstable data.

## CockroachDB's closed timestamps

Read: `pkg/kv/kvserver/closedts/setting.go` and `tracker/tracker.go`; issue 60929 and pull request 62570.

A range closes the lesser of "now minus a target" and just below its oldest write in progress. The promise
travels with the writes, and by a side channel every 200 ms when the range is idle.

**We take** that as the seal, and the lesson of issue 60929. There a lease's start was counted as closed,
which held until a merge brought in keys that it had never covered, and a write landed beneath the closed time.
Finality was inferred from membership, not carried. Our nearest case is a sensor that moves to another group or
gateway, so that is where the tests must race two changes against each other.

**We leave** the side channel, since an empty batch does its job on the same path, and the 3 s target.

## TiKV's resolved timestamp

Read: issues 11351 and 15999, pull requests 15567 and 17737.

A leader confirms itself with its peers before it advances the time. It once waited for every reply, so one
store that was cut off or slow held back healthy ones. The fixes were to go on at a majority and to shorten the timeout.

**We take** the warning: one slow node stalled the rest, even in a mature system. No group waits on another, and
a reader waits at two replicas of each. **We leave** the separate round of calls: the rows that deliver a batch also
move the frontier. By default we also leave the majority, because P1 promises every member; we shrink the membership instead.

## Scalog

Read: `scalog/scalog` at cdc29ba, `computeCommittedCut` in `order/order_server.go`.

Shards replicate first and report only their log lengths. An ordering service takes each shard's minimum and
publishes the cut.

**We take** "store first, order later": agreement handles a few counters and never the data.

**We leave** the ordering service. A cut by position does not say which instants are complete, and it adds a
hop through one place. Our records already carry their order, so a reader takes the minimum over groups itself.

## BTrDB

Read: `BTrDB/btrdb-server` at 018879f: `quasar.go` and `internal/bstore/blocktypes.go`.

Each stream is a versioned tree over time, whose inner nodes hold the count, minimum, mean and maximum of
their children. A query names one stream, and may name a version.

**We take** times and values stored as columns. **We leave** versions as the way to repeat a read: a picture would
need 40,000 of them pinned, where we want T alone to name the bytes. We have nothing like its summaries, and it is
the better tool for plotting a year of one sensor.

## openPDC

Read: `ConcentratorBase.cs`, in the Grid Solutions Framework on which openPDC is built.

It sorts measurements into frames by time. It publishes a frame when all expected measurements are in, or when the
*lag time* is up, and raises an event for those it discards. A *lead time* bounds how far ahead a clock may be.

**We take** all three, because operators already think in them: they are our early seal, `lateness` and `max_skew`.

**We leave** the fixed frame rate, since T may be any nanosecond. We leave its option to sort a measurement with a bad
timestamp by its arrival, which puts a record at an instant it does not belong to (P7). And what we reject is kept, in the late log.
