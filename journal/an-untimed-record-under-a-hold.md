# An untimed record under a hold was `unknown`, and lost

**How it showed.** Only a standby heard an untimed record, and came to it after the retention. A hold had kept everything since before then, yet it was `unknown` and in no log.

**Who found it.** The simulator's sweep.

**Cause.** A replica took keys for expired by the sensor's records up to the horizon, which moves on through a hold. A timed record is then cleared by its time, but an untimed one has none.

**Fix.** While the horizon is within a hold, keys go by the hold's start, since nothing later has been deleted.

**Test.** `UnderAHoldThatGoesOn.*`.

**Cost.** None. Once the horizon has left the hold, such a record is `unknown` again, since it may have been saved after it.
