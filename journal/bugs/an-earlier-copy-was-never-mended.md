# An earlier copy was never mended

**Found by** an independent test of backup and restore.

**How it showed.** A damaged piece of log was deleted, as the manual says. The next backup exited 0 and listed an earlier copy that needed it.

**Cause.** The batches were fetched again with newer ones, under another name. The earlier copy kept the last backup's list of files, unchecked.

**Fix.** Each backup checks the sizes of all copies' files, and fetches exactly what is missing. Bases, which no node keeps, are stored twice. A copy whose log cannot be fetched is cut back, and the rest is `lost` once restored. It is cut back in place only if other copies have the rest. `--list` exits 7 for a copy that is not whole.

**Other ways, and wrong turns.** Fetching again is not enough: a busy group rewrites its log within seconds. Nor can the other groups be cut at the same instant, as their bases may be past it; hence the lost span. The first version left their records of that span in the pictures after it, and a review showed an effect there without its cause. Each log is now cut at the instant, and a base that is past it gets the picture of that instant. A copy that lacks a block which has expired is only reported.

**Test.** `test_backup_mending.py`.

**Cost.** One `open` for each file of the earlier copies, and a second copy of each base.
