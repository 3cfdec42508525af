# Live Sampled Values behind a queue got the wrong second

**Who found it.** An independent test of [an earlier fix](held-up-samples-got-the-next-second.md), which had caused part of it. A system test of Sampled Values also failed by it, in one run of four on two crowded cores.

**How it showed.** Samples without `refrTm` were saved as good, a second early or late. It took a queue that overflowed, lost its first samples, or drained at under 1.5 times their rate. The test's starved sender was such a queue, and 11,999 samples were counted as missing.

**Cause.** The gateway guessed from 200 ms of the stream's pace, and then saved every sample by that guess.

**Fix.** A sample is no earlier than the time that goes on from the sample before, and no later than the time nearest to its arrival. If those differ, it waits.

| What follows | The samples that waited |
|---|---|
| The stream catches up. | No second was lost, so all are known. |
| The stream becomes steady at its usual delay. | Whole seconds were lost. Those before the count's first break and after its last are known. |
| Neither happens within 10 s. | They are not known. |

One that is not known is kept with `bad_data`. A stream's first samples wait too, unless they come within 5 ms of their times.

**Not taken.** Dropping the unknown ones would lose their values. Marking every sample that waited would spoil the first samples after each plain outage on a path with jitter. Holding the frontier for them would delay other sensors.

**Wrong guesses.** The first version took every sample within half a period of the steady delay for live. One seed of 150 then had the last two samples of a queue in the wrong second.
It also accepted only the usual delay. An independent test brought a unit back by a path 70 ms slower, and all its samples were bad from then on. After a silence, any steady delay without losses now counts.

**Tests.** `QueuedSamples.*`, and `test_no_sample_behind_an_overflowed_queue_is_good_in_another_second`.
`SamplesThatTheirPathHoldsUpKeepTheirSecond` needs 6 s of simulated samples at its end for a sound reason: after 2 s its path is still 0.9 s behind, so some samples still wait.

**Cost.** After a silence of half a second, samples wait 40 ms, or about 300 ms if they come unevenly. With a shorter lateness they go to the late log.

**What is left.** A loss of whole seconds, to within 2 ms, is not seen beside another loss in the same stall. Later entries have [a redundant network that falls behind](a-stalled-twin-network-gave-false-times.md), [a queue that rests](a-resting-queue-passed-for-a-slower-path.md) and [a restart](a-restart-dropped-samples-that-awaited-their-second.md).
