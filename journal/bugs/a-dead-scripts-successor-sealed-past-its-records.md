# A dead script's successor sealed past its own records

**How it showed.** Seeds 220000934 and 220002083, once on-time records were judged with faults of storage and gateways together. A script
was killed and run again, its group then had an outage, and every record that came during the outage was `late`.

**Who found it.** The simulator's sweep.

**Cause.** The dead run's stream stays open for as long as its group is out, and has the sensors. Records that wait for such a rival held
no seal, so that a second writer of a live sensor could not stall the frontier. The successor's own seal thus passed them all.

**Fix.** While records wait for a rival, the seal goes no more than 100 ms past the group's frontier. A live rival moves that on, and a dead one holds it anyway.

**Tests.** `Stall.AScriptThatWaitsForADeadOnesSensorLosesNothingToAnOutage`, and `Stall.AWriterThatWaitsForALiveOnesSensorHoldsNoFrontier`.

**Cost.** After an outage, a group with such a second writer catches up by 100 ms for each of its batches.

**What remains.** Records timed in the first 100 ms after the dead run's last seal can be `late`, as the rest of its outage can.
