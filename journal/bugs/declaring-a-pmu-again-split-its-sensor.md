# Declaring a PMU's sensor again split it, or doubled its frames

**How it showed.** After `sensors A --add ... --tag site=north`, the PMU went on as `A~2` at its gateway's next start. With `--rate` and the rate that it had,
a pair put about 25 frames both in the store and in the late log.

**Who found it.** A tester.

**Cause.** A declaration replaced all tags, and the whole timing. That removed the tags by which a gateway knows its sensor, and cleared `rising`,
which decides how frames are keyed. Each of the pair changed its keys when it next fetched the catalogue.

**Fix.** Only a gateway changes those facts of a PMU's sensor. Any other declaration that repeats them changes nothing, and one that differs is refused, with the remedy.

**Tests.** `Decide.DeclaringAPmusRateAgainChangesNothing`, `test_only_its_gateway_changes_a_pmus_rate_clock_and_tags`.

**Cost.** Such a command now fails. The tags belong in the gateway's file.

**Considered.** Merging the tags. The gateway declares its own at each start, so the operator's would have vanished then.

A second tester passed the guard with `--tag idcode=9`. A gateway's own declaration is now known by its address too.
