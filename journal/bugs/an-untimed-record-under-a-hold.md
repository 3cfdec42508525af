# An untimed record under a hold was `unknown`, and lost

**How it showed.** Only a standby heard an untimed record, and came to it after the retention. A hold had kept everything since before then, yet it was `unknown` and in no log.

**Who found it.** The simulator's sweep.

**Cause.** A replica took keys for expired by the sensor's records up to the horizon, which moves on through a hold. A timed record is then cleared by its time, but an untimed one has none.

**Fix.** While the horizon is within a hold, keys go by the hold's start, since nothing later has been deleted.

**Test.** `UnderAHoldThatGoesOn.*`.

**Cost.** None.

**A hold that has ended.** Once the horizon had left the hold, such a record was `unknown` again. A reading of the code found that, and we first took it for a limit, since the record may have been saved after the hold.
But stamps follow `seq`. If its session had a lower key and a higher one within the hold, it would have been saved between them, and be kept. So a replica now seeks a doubtful key's neighbours in each hold,
and looks at the pictures at the hold's ends (`UnderAHoldThatHasEnded.*`). The simulator's sweep then found the same for timed records of a sensor with several sessions (seeds 640001749 and 640016704), which this mends too.
A first version left such keys out of the expired ones. A gateway then ignored that group's holds, and believed another group that the sensor had been in, as an old test showed. So they are listed apart, in a trailing field.
That costs a picture and a search for each hold, and only for keys that would be `unknown`.
It goes by the latest 32 holds, and by neighbours within 1,024 keys. A key beneath an expired rejection of its session stays `unknown`, as does one that its session passed only after the hold: those may have had a verdict.
