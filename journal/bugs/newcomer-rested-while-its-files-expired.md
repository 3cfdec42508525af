# A newcomer rested while the files of its new base expired

**Who found it.** A sweep of the simulator's seeds: `--lost-site --seed 487`.

**How it showed.** "stuck: waited in vain for F's whole history", with rollups and a retention of 0.7 s. The newcomer took a peer's base once a second for ever.

**Cause.** After a pass in which no peer had some file, the backfill rests for a second. Meanwhile a repair took a newer base, with other files. By the end of the rest the peers had merged some of those away or let them expire. So the pass missed files again, and the two timers stayed in step.

**Fix.** A new base ends the rest. The repairs are still a second apart.

**Test.** `StrandedNewcomer.FetchesTheFilesOfANewBaseWithoutResting`.

**Cost.** None.
