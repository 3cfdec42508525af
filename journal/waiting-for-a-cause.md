# Waiting for a cause

An effect may not enter a batch until its causes are delivered, and while it waits it holds its stream's seal. So every
millisecond of waiting is answer lag for the whole dataset, and a wait that feeds on itself stalls everything.

A cause earlier in the same stream needs no wait: a stream is delivered in order or not at all. Any other was at first asked of all three
replicas of its group, which answered as soon as they delivered it. We did not build a design with no wait across streams. Stamping
the effect early is easy; the trouble is a cause that is then lost with its gateway, after the effect has been acked.

With no fault that worked at once. Every failure came from a backlog, and the first run with 1,000 chains a second on a loaded
machine fell 9.6 s behind and rejected 7,320 effects whose causes were real. There were five separate reasons.

| What was wrong | How we knew | Now |
|---|---|---|
| A record that its own effect had overtaken was parked behind it | In the simulator, a seal that trailed by exactly one timeout for ever | A sensor's queue is in order of sequence number |
| Outcomes were forgotten after 2 s, so a queue further behind than that waited again for each | Reading the code, after a simulated seal fell 8 s behind | They are kept while any older record waits |
| Replicas searched for causes from the frontier on, and the waiting effects held that frontier | With a gateway paused for 400 ms, the longest stall was 13.8 s | Each batch is scanned once, as it is delivered: 1.2 s in the same run |
| The bound ran while the cause was itself parked, or in its gateway's backlog | Thousands of `cause_rejected` with no cause missing: 3,089, 17 and 1,072 in three runs | It ends only once that gateway has sealed past the effect's arrival: 1, 220 and 0, on a machine that froze meanwhile |
| Causes were rejected as `late`, through no fault of theirs | See [tracking a clock](tracking-a-clock.md) | The clock is read just before the poll |

The bound cannot simply wait for the other gateway's seal. Two effects with invented causes, each in the other's stream, would
hold both seals for ever. So a seal that stands still for a second ends the wait too. Our first try counted time only while the
other seal moved, with a longer bound otherwise. That put a second or two on each invented cause, and the simulator's frontier
never caught up.

One case was still poor. With 20 groups, 1,000 chains a second and a gateway paused for 400 ms every 3 s, two later runs stalled for
5.9 s and 2.5 s, and the first rejected 16 real effects. In a traced run the late gateway's seal stood still for the whole of its backlog, which looks
to others like a seal that is held in vain. A source could only say that it had a backlog, not how far it had got, so one sensor
that was not counted as rising stopped the seal until all of it was gone. A source now gives that instant.

An invented cause, beyond its sensor's count, on a record with its own time still stalls the frontier for a quarter of a second. We know of no way round that
which also lets a real cause be a little late.

## Asking the writer

All that made chains safe, but not cheap. At 100 groups a thousand chains a second took the p99 to 74 ms and more, and 4,000 a
second on 10 groups collapsed under faults. The two had one reason: a link cost 2 ms of CPU (7.2 cores against 3.2 without
chains, on 10 groups). Replicas are badly placed to answer. They learn of a delivery only from the next batch, so each of three
read its tails, traded rows with its peers, decoded every batch, and kept demanding batches from a gateway that might not even
have the cause yet. And the effect's gateway cut a batch every millisecond while it waited, and one more afterwards.

| Option | Visits to a node, for each link | Work | |
|---|---|---|---|
| As it was | 3 | Three scans, a trade of rows, three or four batches | 2 ms, measured |
| Hurry only when a reader waits | 3 | About half that, but up to 8 ms a link otherwise | Not built |
| The effect's gateway combines the rows, as a reader does | 2 | Three scans, one or two batches | Not built |
| Ask the cause's writer, through one replica | 3 | Four small messages, one batch, no scan | 0.4 ms, measured |

We chose the last. The writer knows whether it has the cause, so it cuts one batch at the right moment, and its ack is the very
definition of delivery. The replica keeps no state: the asker's address rides in the question. After 4 ms the other two
replicas are tried, and whichever answers is used from then on. After 20 ms, or as soon as the writer says that it no longer has
the record, the log is searched as before. So nodes that do not know the new messages cost time and nothing else.

The writer can also tell what no replica could: that a sensor has gone on without the cause for longer than `lateness`. The
effect is then rejected at once, and not after a quarter of a second. That mattered most after a gateway was killed. Its
successor's seal was held by effects that waited on the other gateway's, which waited for that seal, until the second ran out.

| Run | Before | After |
|---|---|---|
| `causal-chains`, 100 groups: p99 | 315 ms at 29.7 cores | 5.9 ms at 22.3 |
| 4,000 chains a second on 10 groups, with faults: median, longest stall | 302 ms, 1,195 ms | 2.6 ms, 298 ms (a gateway is dead for 200 of them) |
| A gateway paused for 400 ms, 20 groups: longest stall | 1,003 ms | 410 ms |

Each is a single run. The first row includes the gains of [tracking at full load](tracking-at-full-load.md), and the last "before"
shared the machine with another run.

The writer alone did not cure the paused gateway: one run still stalled for 1.3 s. A backlog's causes are all too old for their
writers, so they went to the log, where two things were slow. A key that was not in the last 20 ms was put off until the request
was repeated, in case it had only been overtaken; and the search looked up every row in a `std::set`. The writer now covers
overtaken keys, so nothing is put off, and rows are filtered by sensor first. We changed both at once, and cannot say which
counted for more.

## Time that should not have counted

The audit found two ways in which effects of saved causes were rejected. Both took mere time for evidence. A gateway that was cut
off from the directory took a new group for an invented one; now a group is ruled out only by a catalogue fetched since the
question arose. And a replica that was cut off, and so knew of no writer for the sensor, reported its own clock as progress; now
it reports its frontier and what it has delivered. In an archive nothing moves unless it is written to, so there time still counts.

## Can the check fail?

With tracked clocks alone, no: stamps are within microseconds of the truth and hops are 200 µs apart, so the lift is never needed.
`chains-under-faults` adds sensors that claim lock and are up to 20 ms fast. With the lift planted out, 1,973 of 15,986 effects
came before their causes, and with it none of 15,995.
