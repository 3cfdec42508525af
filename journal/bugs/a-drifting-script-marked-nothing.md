# A script with a drifting clock marked nothing

**How it showed.** A script's machine drifted 300 ms ahead of the nodes. Its records were saved at false times, with no `in_doubt`.

**Cause.** Scripts were left out of the marking, in the belief that their records cannot outvote the nodes. They cannot make its clock jump. But that clock follows a slow drift of the wall clock, and the records then side with it.

**Fix.** A script marks an open dispute as a gateway does. It still marks nothing when its own clock is set right, since its records have the wall clock's times.

**Test.** `Doubts.AScriptWhoseClockDriftsAheadSavesNoRecordAtItsFalseTimeUnmarked`.
