# A copy of a backup shared its lock

**How it showed.** The manual says to keep a state with `cp -al`. While that copy was checked or restored, a backup into the original exited 8, "in use", and the other way round.

**Who found it.** A tester.

**Cause.** The lock was on a file, which the hard link shared.

**Fix.** Each folder locks one byte of that file, chosen by the folder's inode. The whole file is locked too while it has one link, for earlier releases.

**Not taken.** A lock on the folder, which other machines do not see over NFS.

**Test.** `test_a_copy_by_hard_links_has_a_lock_of_its_own`.

**Cost.** Once a folder has such a copy, an earlier release and this one do not keep each other out of it.
