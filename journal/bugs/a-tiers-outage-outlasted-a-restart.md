# A tier's outage outlasted itself on a restarted replica

**Symptom.** `sim --tier --seed 63` left all three replicas recovering for good, after every fault had ended. A had been wiped, and B was so far behind that it needed C's base. C had evicted one of that base's files, and said for ever that it lacked it.

**Cause.** A failed read notes an outage, so that later reads fail at once, and only the tier's next round ends that. A replica that has restarted runs no round until it learns a committed config. That config could not commit until B had the file.

**Fix.** Until its first round, a replica forgets an outage as often as a round would have tried the tier again. `Restarted.ServesAnEvictedFileOnceTheTierIsBack` tests it.
