# A purged copy was still listed

**Found by** an independent test of the operator's tools.

**How it showed.** Seven days after a dropped dataset was restored, `backup --list` and `--check` exited 7.

**Cause.** The purge deleted its snapshots, but its list of cuts stays for as long as the restored dataset pins anything.

**Fix.** A dataset whose grace is over is not listed.

**Test.** `DeletionTest.WhatIsPurgedButForAPinIsNotListed`.

**Cost.** None.
