# Waiting for a cause

An effect may not enter a batch until its causes are delivered, and while it waits it holds its stream's seal. So every
millisecond of waiting is answer lag for the whole dataset, and a wait that feeds on itself stalls everything.

A cause earlier in the same stream needs no wait: a stream is delivered in order or not at all. Any other is asked of all three
replicas of its group, which answer as soon as they deliver it. We did not build a design with no wait across streams. Stamping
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

One case is still poor. With 20 groups, 1,000 chains a second and a gateway paused for 400 ms every 3 s, two later runs stalled for
5.9 s and 2.5 s, and the first rejected 16 real effects. In a traced run the late gateway's seal stood still for the whole of its backlog, which looks
to others like a seal that is held in vain. A source can only say that it has a backlog, not how far it has got, so one sensor
that is not counted as rising stops the seal until all of it is gone. Letting a source give that instant is the next thing to try.

An invented cause on a record with its own time still stalls the frontier for a quarter of a second. We know of no way round that
which also lets a real cause be a little late.
