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
