# Storing and reading the late log

**The problem.** Rejected records were an unsorted last part of the block in whose time they were logged. Finding a key read every
batch of the log and every such part. A picture with late records would have done the same, and a hold on an instant would not have
kept the records that came for it a minute later.

## Keys

An index kept as batches arrive would have cost the live path its trick of not decoding steady batches. So the log is cut into
sections, and a section's outline (a few spans of keys for each sensor) is made by the first look-up that needs it, on a worker. An
outage is a gap in every sensor's numbers, and a long gap starts a new span, so a backlog's look-ups read almost nothing. When a
gateway came back with 8 million records, the thread of paced look-ups was not among the six that a profile showed.

## Files

A file of the late log is a block, with base times for stamps. That gave pictures in one slice, checksums, copying and repair with no
new format. A block has no column for a logging stamp or a reason. Putting an index in the logical count would have changed the order of
ties, so it takes the place of the flags, and the flags move to a table.

`base` lists the files flat, not in a tree. At 100 million records that is about 40 kB. It would be 4 MB at ten thousand million, and each
rewriting step would search every outline. A substation that is late for days gets there.

**Retention** was the subtle part. A picture just inside the horizon may show a late record from before it, and an older revision may
show an older one. So what is kept before each span is a staircase, and revisions from before the span expire. A `future` record is left
out of the view: it would shadow the sensor's true records when its time came, and one from the year 2100 would never expire.

A model test found two faults. The first entry of a key can lie outside the span that has its repeat. And the entries carried past the
horizon were merged only while their file was small, so with enough sensors a file leaked at every step.

## Speed

All figures are medians of `late-bench`, for one group of 400 sensors, on a machine that was busy with other work, but for the last. The ratio is to a
final picture, read in turn with it.

| Where the late records are | Design | Ratio |
|---|---|---|
| 30 million of 100 sensors, mostly still in the log | Look at every section's outline first | 12 |
| 400,000 in the log | Decode the batches, and check only each sensor's winner for being a repeat | 7.8 |
| The same | Keep each section's first entries, by sensor | 2.0 |
| The same | And ask for the picture at the last revision while the newest is being found | 1.6 |
| 40,000 in the log, for 40 of the sensors | The same | 1.1 |
| 100 million in files | The same | 1.26, 1.27 and 1.26 |

My wrong guess was that the files would be the hard case. They met the goal of 1.5 at once, because a final picture from a block is
slow too. A final picture from the log takes 0.2 ms, and a small test has everything there. The worst case left is when every sensor's
record is replaced.

`events` with late records first sent them all to the reader: 23 s for 100 million. Saved records can be skipped by their totals, and
late ones cannot be thinned alone, since two steady streams that disagree make an event at every turn. So the node scans a million at a
time on eight threads, and gives only the first records of each sensor whose two streams agree throughout. That takes 1.2 s. The test
for it found a fault in the first design too: a page that ended with a late record, amid the saved ones of its instant, could hide the
next event. A summary with late records is also a scan, of 1.4 s. Totals in the files would end both.

A group took in an unpaced amendment at 17 million records a second, but rewrote its log at only 3.3, and its network thread was busy
four fifths of the time. So `import --amend` sends each group 100 MB/s, which is 2.5 million.

## The notice

The notice beside a final answer asked one replica, which might be behind. Asking two was not enough either: a gateway combines the rows itself, so it has
its ack before any replica knows that the batch is delivered. Reading at the newest revision would be exact, but waits for the lateness, or for a dead writer's grace,
and HTTP sends the notice before the answer. So two replicas each name what they have synced, delivered or not, and the reader joins the names. It may
name a record that is still being logged, and never misses one that has its verdict. With two replicas down it says at once that it could not check.

## Entries in order of time

With a final picture at 0.1 ms, one with 400 late records from the log took 1.7 to 1.8 times as long. A section's entries were sorted by sensor, so each sensor cost a search and
a cache miss for each column. In order of time, sensors that report together are adjacent rows, and the sort is gone: 1.40, 1.49 and 1.38. The newest revision also takes a question to each replica, and
is 2.0 to 2.4 times, from 2.3 to 2.8.
