# A tier that was put back from a snapshot was trusted

**Found by** an independent test of the operator's tools.

**How it showed.** The tier's storage came back as it had been 20 s before. The nodes had every file, yet new cuts named the lost blocks, and `status` had no warning.

**Cause.** A replica forgot what it had stored only if its claim was gone from the manifest.

**Fix.** It also does so if the manifest's number has gone back. It then looks for every receipt again. A loss that leaves the manifests alone is for [the audit](an-evicted-object-was-never-read-again.md), which now begins with the newest files.

**Test.** `AuditTest.IsNotNeededToSeeThatTheStoreWasPutBack`.

**Cost.** None.
