# Judging an arrival once

**The problem.** Whether a frame is `future` depends on when it came. That was patched in three releases, and still wrong in three ways:
frames 3 s early were saved after two restarts in an outage, a restart with a clock 90 ms slow turned `future` into `late`, and the audit's seed 170657199 failed in three runs of three.

**Cause.** No record kept its arrival. A parcel kept the time at which it was *offered* to the gateway, which for a frame that had waited for its sensor was seconds later, and
a spooled one kept nothing. So each later judgement was a guess, and eight pieces of code chose when to guess: by the size of a clock's move (`raised`), by whether it
had been lowered (`is_misjudged`), by a step inferred from two readings (`step_since`, `clock_step_between`), by a vote of the spooled frames themselves (`early_majority`), and by a retiming of the queues (`on_clock_set`).
The vote is what saved the early frames: most of one run's frames were early, so its clock was taken for slow.

**The rule now.**

1. The devices' side times each frame by a clock that is never set: the monotonic one. What the gateway's clock showed then is one addition.
2. With a confirmed clock a record is judged as it is offered, and nothing takes that back.
3. Without one it is marked `unjudged`, and keeps its own uptime: in memory, and in the spool beside the boot's id. It is judged once, when the clock is confirmed, in whichever run that is.
4. Across a boot the uptime means nothing. The only witness is what that run's clock showed, so that stands, unless it is impossible: before the dataset was made, or after the next run began.

All eight guesses are deleted.

**What that uncovered.** The audit's seed then failed in one run of three: 19 punctual frames were saved by one gateway and `future` at the other. Its clock had started 30 s slow, in an outage.
The waking nodes answered its queued polls with their rows from before the pause, 2.6 s old. It moved to those, and the next such rows *confirmed* it, for 38 ms.
The old guess had hidden this, by judging again after any large move. A reading now confirms a clock only if its age is bounded by a question of the gateway's own.

**Options.**

| Option | Why not |
|---|---|
| A queue of unjudged records in front of the door, drained once the clock is confirmed | It is the cleanest picture. But after a start in a long outage it would hold the seal while it drains, where a backlog beneath the floor is passed unread. |
| An arrival for each parcel, and a new parcel whenever it changes | A route that has waited offers its frames one after another, 20 ms apart in arrival. That is a parcel for each record. |
| An arrival for every record | Eight more bytes on the hot path, for records that are judged at once. Only the unjudged carry one. |
| Sending every unconfirmed record through the queue that guards against a pause after the clock is read | It would put them behind `drained`, and make some late. |
| After a reboot, keeping the vote of the sensors | It is the bug again: it cannot tell a slow gateway from a fast device. A sound frame that is called `future` is in the late log. A false one that is saved is in every picture for ever. |

**What it costs.** A gateway that starts in an outage takes its records one at a time, and not by the frame, until its clock is confirmed. Its spool has eight more bytes for each.
A sound frame is `future` if a run with a slow clock never reached the cluster and the machine then rebooted, unless that clock was from before the dataset.

**A check that was replaced.** `WaitedAcrossAMoveOfTheClock.IsNotFuture` asserted the guess: that a wait of 1 s is forgiven after the clock is raised by 1 s. A wait is by the monotonic clock now,
and the test asserts both verdicts, for a clock that was slow and one that was fast.

# Frames that repeat a time

**The problem.** A device's key follows from its time. A frame that repeated a time with other values was dropped, and a pair might not even count it. Spare keys saved some, by
two numbers after the time, a remembered span of false times, and a standby that compared values only when it had seen a key fall.

**The rule now.** A frame whose key stands for another frame takes a key that is a hash of its time and values, and is judged under that like any record. If the other frame has its instant, it is logged as a `conflict`,
which no view shows. So nothing is dropped, and nothing replaces a saved value. A standby's question about keys gets eight bytes more for each run of keys: the sum of those hashes. Only where that differs does it ask for whole records.
(Comparing every record had been tried before, and filled a thin link for good.)

**Where the key lies.** It is an automatic key of the years 2006 to 2008. A key near the frame's own time would raise the sensor's greatest automatic key, and every frame that is off its grid would then need a look-up.

**Considered.** Giving *every* early frame such a key, which would delete two more functions. But two gateways correct a tracked clock's step at their own pace, so one would save a frame that the other lists as `future`.

**What no rule can do.** A true frame with the very values of a `future` one, and a copy of that one that was held up until it was due, are the same bytes at the same time. 0.6.0 took both for the copy, unless it had seen the clock come back, and
so lost the true frame. Now both are taken for a true frame. The two tests that showed each side have changed places.
