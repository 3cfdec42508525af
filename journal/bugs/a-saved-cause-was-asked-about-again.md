# A saved cause was asked about again

**Who found it.** Independent tests of the core and of the tier.

**How it showed.** An effect named the token of a verdict `saved`. If the cause's class was down, the effect stopped its own class for the whole outage. If the cause was only in a tier that was down, or had expired, the effect was `cause_rejected`.

**Cause.** A token did not say what the verdict had been, so the cause's group was always asked.

**Fix.** The token of a verdict `saved` says so, with the whole stamp, and its effect asks nobody. A Python receipt gives that token once it has the verdict. The dataset's life in the token still rejects one from before a restore.

**What failed on the way.** We first meant to leave the stamp's counter out, and to stamp the effect a nanosecond later. But a result that is written with the time of its input would then be missing from the picture at that time.
The counter is printed in place of the group, which 0.7.0 takes for a group that it has not heard of, and so goes by the sensor.

**Cost.** After a forced recovery that has lost a saved cause, its effect is saved all the same. A dataset with no life, as 0.6.0 made them, gets no such tokens in text.

**What cannot be fixed.** A token from before the verdict proves nothing. While its group, its tier or its gateway is away, its effect can only hold the frontier or be rejected, since saving it could break P5.
It waits for a group, and is rejected for a tier, for a gateway that is away past its grace, and for a cause that has expired.

**Tests.** `SavedCause`, `test_causes_across_classes.py` and `test_causes_in_the_tier.py`.
