# An old list of drained nodes makes the directory wait

**Who found it.** An independent check of the promises.

**How it showed.** A spare was down during a drain. After a power cut that killed a disk of the directory, no instant became stable until the drained nodes ran. Nothing was lost. 0.7.0 did not wait.

**Cause.** An empty disk counts a node as drained only if every list that it hears has it (`Canvass::silent_in`). Only the directory mends a list, and here the directory is what waits.

**Fix.** None yet. A list needs its catalogue's version, so that the newest can win.

**Tests.** `test_a_spare_that_missed_a_drain_needs_no_operator`, which is expected to fail.

**Cost.** None.
