# A script's on-time records were late after it followed a sensor away and back

**How it showed.** A script started just before an outage, and its sensor had once moved out of its first group and back. The records of the whole outage were `late` (seed 640035022, with faults of both kinds).

**Who found it.** The simulator's sweep.

**Cause.** A new writer follows the notes from the first group. It closed its stream there as soon as the sensor had left, and the stream that it opened on its return had a floor of the present.
The guard on a new stream's floor is meant for this, but had been lifted: it ignores a sensor that has a rival, as a killed script's stream is, and it lapses after a grace.

**Fix.** When a writer follows a sensor out of a group that the catalogue shows it to have come back to, it guards that seal again until the sensor is found.

**A wrong guess.** We first kept the guard from lapsing. That passed the new test, but not the seed, which has a rival.

**Test.** `NewScript.KeepsItsStreamForASensorThatItFollowsAwayAndBackAfterAnOutage`.

**Cost.** That group's frontier waits while such a sensor is followed: a term in each group on its way, or an outage of one of them.
