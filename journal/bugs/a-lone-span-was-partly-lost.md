# A span that one replica alone had was cut short, or missed by a backup

**Found by** a review of the stated limits against the promises.

**How it showed.** A restarted replica that caught up dropped its log after its last checkpoint, which in a quiet group is hours. Of two replicas' lone spans, a backup got one.

**Cause.** Once the config had forgotten those streams, only a checkpoint showed the log to be final. And a group was copied from one replica.

**Fix.** A replica notes its frontier in the log if no checkpoint follows a record within two ticks. A backup copies the dataset again from each replica that has a span which the folder lacks, as an earlier copy.

**Other ways, wrong turns, and what is left.** Having every replica fetch every span would fill a disk that had deleted them for room. A note with a sync of its own for each batch would double the syncs.

**Narrowed later.** That left the last 2 s before a kill. A note now also rides along with the next write, at most every 20 ms, and an idle group writes every 100 ms.

**Why the rest cannot be mended.** A replica learns that a batch is final only after it has stored it. Killed in between, it has the same disk whether its peers then kept the batch or cut the stream before it. Once they have deleted the span and forgotten the stream, nothing tells the two apart, and to answer could contradict what readers were given. Keeping the end of every stream while a replica is away would let the config grow without bound.

**Test.** `MergeAfterAKill.*` and `test_a_backup_copies_one_of_each_replica`.

**Cost.** Up to 50 small entries a second in the log. At most one more small write and sync a second, in a group that takes under about 512 kB a second.
