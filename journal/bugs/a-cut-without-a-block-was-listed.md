# A cut that had lost a block was listed as restorable

**Found by** a review of the stated limits against the promises.

**How it showed.** `backup --list` exited 0, and reads of the restored dataset failed.

**Cause.** It read only the snapshots and the catalogue.

**Fix.** It walks each cut's files, and so does a restore, which warns. Both stop after 10 s, and `--list` says so. `backup --check URL` has no bound.

**Other ways, wrong turns, and what is left.** Reading everything would make the time of a restore depend on the history. Refusing the restore would withhold a year for the sake of one block.

**Test.** `test_a_cut_that_has_lost_a_block_is_not_listed`.

**Cost.** Up to 10 s and 512 MB more for a listing, and for each dataset that is restored.
