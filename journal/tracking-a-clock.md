# Tracking a free-running clock

Clocks 20 ms apart, answers in 10 ms and no rejected record cannot all hold for raw sensor times, so the gateway has to
estimate each unlocked clock from one-way arrivals. The danger is not noise. An estimator that takes a delay for a slow clock
moves late records to fit, which is the silent insert that the store promises never to make.

## The estimators

`benchmarks/estimators/compare.cpp` feeds each the same arrivals: 40 sensors for 30 s at 1,000 records a second, offsets within
10 ms, drifts within 100 ppm, jitter of up to 1 ms, `lateness` of 2 ms. Each cell is the p99 error of accepted records in
microseconds / on-time records called late / late records let in. The run is deterministic.

- **Mean**: a moving mean of arrival minus sensor time, over a second.
- **Least**: the least of those in the last second.
- **Envelope**: a line beneath the least samples of the last 16 windows, which may rise by 500 ppm at most, with a fresh
  estimate after a second of steady late arrivals.
- **Envelope and rhythm**: the same, told the sensor's nominal rate.

| Path | Mean | Least | Envelope | Envelope and rhythm |
|---|---|---|---|---|
| Jitter only | 597 / 0 / 0 | 84 / 0 / 0 | 4 / 0 / 0 | 4 / 0 / 0 |
| 30 records a second | 639 / 0 / 0 | 155 / 0 / 0 | 158 / 0 / 0 | 158 / 0 / 0 |
| The clock steps back 10 ms | 1,035 / 64,840 / 0 | 84 / 40,018 / 0 | 6 / 33,574 / 0 | 4 / 0 / 0 |
| It steps forward 10 ms | 8,135 / 0 / 0 | 84 / 0 / 0 | 1,750 / 0 / 0 | 4 / 0 / 0 |
| The path is 20 ms slower for 3 s | 19,233 / 0 / 27,564 | 20,010 / 0 / 80,006 | 20,005 / 0 / 87,231 | 676 / 0 / 0 |
| Records are held for 5 s | 3,180,527 / 0 / 128,360 | 4,730,999 / 0 / 199,880 | 5 / 22 / 0 | 5 / 22 / 0 |

The mean carries half the jitter as error. Both simple estimators stamp a five-second backlog "now".

The third and fifth rows are the same arrivals to anything that looks only at arrival minus sensor time, and no tuning gets
both right: the plain envelope fails both. What differs is the sensor's own times. A step breaks the rhythm of time against
sequence number, by exactly its size, and a delay never touches it. So the step is read from the sensor's times, and the
arrival only confirms that it was a step rather than a pause. That bends the rule that a correction changes no faster than a
clock drifts, but keeps its purpose: no record's lateness decides its own correction. We chose it. Sensors with no nominal
rate get the third column, and the docs say so.

The 22 records in the last row are, we believe, those that arrived at the very edge of `lateness`, where an error of a few
microseconds decides. We did not trace them.

## A correction that falls

Arrivals can prove a correction too large at any moment. Dropping it at once would send base times backwards, beneath a seal
that this same sensor had advanced. So the excess drains at a quarter of the time that passes, and base times never fall.

We had also assumed that an early arrival is proof. It is not: the gateway reads its clock before it polls, and a pause between
the two makes arrivals look earlier than they were. In a run with a paused gateway, stamps were 7 ms early and 4 million on-time
records were `late`, with no way back, since the sensors' rhythm said that their clocks had not stepped. Now a fall counts only as
far as two windows show it, and a line that has jumped stays in doubt until a window fits it. That has a price in the table, whose
second, fourth and fifth rows were 126, 13 (with no rhythm) and 96 before.

That cut the rejections to between 58,000 and 346,000, so it was not the whole story. The gateway had been using the event loop's
reading from before the turn's messages, and releasing parked records before it polled: under a backlog, milliseconds, in window
after window. With the clock read just before the poll, three runs rejected no on-time record.

## A clock that states its bound

A PMU with an exact clock and a path of 40 ms said "unlocked, within 1 µs". We moved its stamps by 40 ms and gave an uncertainty of 83 µs,
which was only the scatter about the line. One picture then held report 700 of one PMU and 697 of another.

- **Clamping the correction** to the bound is the obvious cure, and is not enough. The stamps still move by 1 µs, always later, so the
  picture at a report's own instant holds the report before.
- **Leaving the clock alone** where arrivals cannot do better is what we chose, with the clamp for the rest. They cannot do better than
  about 1 ms on a real path, nor at all while the path is unknown: then a correction is the path's delay as likely as the clock's error.

For the uncertainty of a locked clock we weighed its apparent delay, which is false for a clock that is ahead, and `lateness`, which is
true by assumption and useless. Neither is knowledge, so none is shown. Where one is, a test holds it against the true error over 60 seeds.
That test at once found an error of 4.7 ms under a stated 59 µs: the guard against a sharp fall had replaced the first window's least
sample by its greatest, and the spread was worked out afterwards, as zero.

## The gateway's own clock

The first version took the median of the nodes' clocks as heard one way. Two things were wrong, and neither showed in the
unit tests.

- The simulator set one node 12 hours ahead while only two were heard. The upper median was the wild one, the gateway
  followed it, and that node then accepted the wild seal: a group sealed 12 hours ahead for good. Now two nodes must agree.
- With a standby and 200 ms syncs, on-time records were rejected as `future`. Our reading is that stale rows made the nodes
  look behind and moved the gateway back. A row now gives an upper bound too, since it was made after the batch that it acks
  was sent, so a delay widens the bounds and cannot shift them.

Moving the gateway's clock also moved every correction with it, including one just inherited from a gateway whose clock had
been right. That sensor was then 96 minutes late for ever. A correction now moves only if it fitted the old clock.

That rule is a guess, and a simulated run with two restarts made it guess wrong: a correction ended 49 ms too low, and the sensor's steady
rhythm forbade a fresh estimate for good. A correction that was moved is now in doubt until a window is on time.
