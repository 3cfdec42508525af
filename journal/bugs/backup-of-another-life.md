# A backup took the files of another life for its own

**How it showed.** A lost cluster was made again, restored, and backed up to the same folder. Every command exited 0, but one
archive had another's values. After `recover --trust-disks`, the next backup replaced the only copy of the lost records, and
could not be restored.

**Cause.** A backup knew its cluster by the id in the cluster file, its groups by their ids and its batches by stream ids.
All three are given out again.

**Fix.** A backup replaces the last only if the cluster carries on from it. The old catalogue must be a prefix of the new, by
the checksums that name its pieces. Each copied stream must still be there with the same nonce, and no shorter. Each group
must still give the old digest at the old instant, and the new instant must be no earlier. Otherwise it exits 8, and the old
backup stands.

**Test.** `test_backup_faults.py`: a rebuilt cluster, a forced recovery, and a cluster put back from old disks.

**Cost.** One more digest for each group. After any of those events the next backup is a whole one, in a new folder.

**What failed.** Dropping only the pieces whose nonce differed made the new backup restorable, but it still replaced a better
one.
