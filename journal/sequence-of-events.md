# The sequence of events

## The problem

To find a fault, an analyst piped a range through awk. An hour of one group is 1,440 million records, of which a few dozen matter.
The nodes must do the looking, and open almost nothing.

But a node does not see all of a sensor. Part of its history may be in another group, after a move, and part in the late log. And each page
of an answer may come from another replica, so no node can remember how things stood.

## Options

| | For | Against |
|---|---|---|
| A new query, whose answer is events | The obvious one | Each page's cursor must carry every channel's state. Moves and late records need the merge done again, on events. It needs its own paging and ordering. |
| The reader bisects with summaries | Nothing new at the nodes | A round trip for each level and each event |
| **A range with thresholds, from which a node may drop whatever changes nothing** | Paging, merging by stamp, retries and the late view exist already | Each page repeats each sensor's first value |

We built the last. The reader alone decides what is an event, from whatever records come, so a record too many is harmless and the nodes' work is only an
optimisation. A node of the last release ignores the thresholds, and the answer is still right. Where a node cannot be sure, it forgets the sensor's state and
gives the next record: after a move, beside a late record, and for a sensor whose records lie out of order in the log.

A file is skipped if, for each threshold, its least and greatest values are both on the side where the sensor stands. Older indexes include bad data in those,
which only makes them skip less.

## Where a span starts

We first meant to take the state from the picture at T0. With one frame in ten marked bad, one span in ten would then have begun with a false event, or missed a true one.
So the reader looks back for the last good value, in windows that grow sixteenfold, asking only about the channels that it still lacks. A test cuts one
history at random and demands the same events.

A channel's very first value has nothing before it. A recorder's file lists every breaker at its first sample, and none of that is an event. A relay that
reports only when it trips has no earlier record either, and that is the event that matters most. The sensor's rate tells the two apart.

## Results

`storage-bench past --seconds 3615 --period 20 --only events` has 400 sensors and 40 events. Warm, on a busy machine, the median was 47 ms against a goal of 200.

## What no index covers

That was at one replica, with no notices. Through a cluster under ingest, the latest 30 s took 230 to 300 ms. A profile showed
nothing slow, only decoding. Up to 15 blocks wait for their index, and 24 MB are still log, so as many as 7 million records were read one by one.
The notice of gaps then read them all again.

| Option | Against |
|---|---|
| Totals in each block's contents | Every picture reads those, and they would triple. Old and new replicas would write different files. |
| An index for each block | A new level in the tree, which older replicas cannot copy |
| Bounds as batches arrive | The live path does not decode steady batches at all |
| Bounds in memory, made by the first read | An analyst's reads are minutes apart, so each would be the first |
| **Bounds in memory, from the compactor for a root, and by the first read for a section of the log** | 10 ns a record in the compactor, which is 8% of it |

Bounds have no sums, so they are small: 58 kB for 400 sensors. Events and gaps share them. A root that is an index has them too, since parsing the totals came next in the profile, and an hour has up to 30 roots.

A page starts knowing no sensor's state, and no bounds can settle that. It used to go down the indexes and decode each sensor's first strip. Now it reads one slice first.

In the log, two streams can hold one sensor's records out of order. A sensor that skips a section counts as having reached its last stamp there, so a record that turns up among
those is noticed, and all are given. The old random traffic was too noisy ever to skip, so `bounds_test.cpp` has calm traffic. It caught each of four bugs that we planted.

All on a busy machine, in turn, in ms:

| | Before | After |
|---|---|---|
| An hour, at the replica | 97, 80, 204 | 5; and 31, 29 after a restart of that benchmark |
| The latest 30 s: the command, HTTP, Python | 441, 535, 393 | 76, 59, 70 |
| The nodes' CPU for that | 430 | 35 |
| The same span ending 2 s ago, ten groups: the command, and the nodes' CPU | 1,295 and 5,300 | 71 and 82 |
| Ten groups, up to now | | 223 and 370 |
| 30 s with a retention of 40 s, so all log | 1,178 and 1,040 | 152 and 360 |

What is left is the last two seconds, which are still log and new to every read. Ten groups on the same eight cores therefore take three times as long as one, where
the goal is 1.5. Each group's CPU time is the same.
