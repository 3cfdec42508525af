# A span that one replica alone had was cut short, or missed by a backup

**Found by** a review of the stated limits against the promises.

**How it showed.** A restarted replica that caught up dropped its log after its last checkpoint, which in a quiet group is hours. Of two replicas' lone spans, a backup got one.

**Cause.** Once the config had forgotten those streams, only a checkpoint showed the log to be final. And a group was copied from one replica.

**Fix.** A replica notes its frontier in the log if no checkpoint follows a record within two ticks. A backup copies the dataset again from each replica that has a span which the folder lacks, as an earlier copy.

**Other ways, wrong turns, and what is left.** Having every replica fetch every span would fill a disk that had deleted them for room. The last 2 s before a kill can still go: a replica cannot note that a record is final before it knows, and a note for each batch would double the syncs.

**Test.** `Merge.ARestartedReplicaKeepsItsLogPastTheLastCheckpoint` and `test_a_backup_copies_one_of_each_replica`.

**Cost.** At most one more small write and sync a second, in a group that takes under about 512 kB a second.
