# A revoked node went on getting live data

**How it showed.** A revoked node that sent nothing had 28 MB of batches in the next 12 s. A revoked reader's parked read was answered 9 s later.

**Cause.** Revocation was checked when bytes arrived, so a peer that only listened was never checked.

**Fix.** When the cluster file's list changes, the next flush closes every connection of a revoked credential, accepted or dialled. New ones are refused at their first bytes, as before. The file is read on a thread of its own: a second reading found that it waited behind the data disk's jobs.

**Test.** `ARevokedPeerThatSendsNothingIsCutOffWhoeverDialled` and `AStalledDiskDelaysNoRevocation` in `tests/unit/runtime/security_test.cpp`.

**Cost.** None: the check for each read of a socket is gone.

**What would not do.** Checking on each send also stops the data, but leaves the connection open, and costs a search of the list for each message.
