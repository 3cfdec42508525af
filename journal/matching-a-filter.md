# Matching a filter

## The problem

A read by glob or tag became ids through the reader's catalogue, which it fetched again from the directory once the instant was
stable. That could leave out a sensor which the whole picture had:

| When | Why |
|---|---|
| An asynchronous call | It never fetched. |
| The directory and one group were down | The check against the whole picture could not be made, and the read went on without it. |
| A group with no matching sensor was behind | The read did not wait for it. A sensor registered there afterwards could still get a record before the instant. |
| The directory's writer had just been deposed | It called its entries the newest for up to 500 ms more, which rests on a timeout. |
| The end of a range was older than the lateness | It was taken to be stable, by the reader's clock. |

Old names and tags went unnoticed too: with the directory down in any read, and in a long-running `watch` or Python reader always.

## Options

1. **Make the fetch linearizable**, with a quorum read of the directory. Every filtered read then costs two more round trips
   to three nodes, and is refused whenever the directory is down, which is meant to be off the data path.
2. **Fence registration**: the directory remembers the latest instant that was matched, and a new sensor takes no record at or
   before it. A pattern would wait only for its own groups. But the fence must survive a takeover, so reads become writes, and it
   makes on-time records late.
3. **Let the groups judge the catalogue.** Ids have no gaps, so one number from each group, its greatest id, says whether a
   catalogue has every sensor of the picture. A rename or a change of tags goes into the settings of the sensor's home group,
   which every read of that sensor asks, and each answer carries that version.

We built the third. It is how an old map is found out already, it needs no clock, and blocking and asynchronous reads share it.
Any replica of the directory will do as a source, since the groups say how new is new enough.

## What it costs

A pattern or tag waits for all groups, so with a group down only whole names can be read. Nothing short of option 2 avoids that.
Each filtered read takes one more round trip to its groups, and none to the directory. A rename is one term in one group.
