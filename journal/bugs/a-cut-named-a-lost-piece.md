# Every later cut named a piece that was lost

**Found by** an independent test of the tier.

**How it showed.** The catalogue's object was removed. Nothing warned, `backup --list` called the dataset restorable, and the restore failed.

**Cause.** Pieces of the catalogue and of a quiet group's log are shared from cut to cut, and were never read back. A piece that existed was taken to be sound.

**Fix.** Every 10 s their writer lists them, reads some 12 MB of them in turn, and makes any unsound one again under its own name, which mends earlier copies too. The directory rewrites the dataset's mark, checks one snapshot of an earlier or stalled cut each time, and gives `status` its real error. `backup --list` reads what a restore would, and lists no cut that lacks a piece.

**Other ways, and wrong turns.** An earlier copy's snapshot cannot be made again once the nodes have rewritten that log. It is only reported.

**Test.** `test_the_pieces_of_a_cut_are_uploaded_again` and `test_an_earlier_copy_that_has_lost_its_snapshot_is_not_listed`.

**Cost.** By those sizes, about 2 MB/s of reads for a quiet group with a full log, and as much for a dataset with earlier copies. `backup --list` reads about 24 MB for each group of each cut.
