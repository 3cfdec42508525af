# An old list of drained nodes made the directory wait

**Who found it.** An independent check of the promises.

**How it showed.** A spare was down during a drain. After a power cut that killed a disk of the directory, no instant became stable until the drained nodes ran. Nothing was lost. 0.7.0 did not wait.

**Cause.** An empty disk counted a node as drained only if every list that it heard had it (`Canvass::silent_in`). Only the directory mends a list, and here the directory is what waits.

**Fix.** A list carries the directory's branch and a count of the changes to it, and the newest wins. The catalogue's own version would have had every node write its file at each change of any kind.

**Tests.** `test_a_spare_that_missed_a_drain_needs_no_operator`.

**Cost.** None.
