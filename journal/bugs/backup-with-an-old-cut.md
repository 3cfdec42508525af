# A backup exited 0 with an old cut

**How it showed.** With one replica's disk full, the backup ended where that disk had filled. With a lateness over 5 s it
lacked records that were saved before it began.

**Cause.** It copied from any verified replica, and one that is full or cut off stays verified. It also gave the frontier 5 s
in all to pass its start, and then took what there was without a word.

**Fix.** It asks all three replicas, and leaves its source for one that is further on. It waits for as long as the frontier
moves, and calls it stalled only after 5 s beyond the lateness in which no replica has more. That is then printed, and kept
in the manifest. Its start is the middle of its own clock and the replicas'.

**Test.** `test_backup_faults.py`: the two tests of being recent, and `test_a_backup_of_a_stalled_dataset_says_so`.

**Cost.** A backup takes at least the lateness, and 2 s more while a node is paused. The manifest has one more field.
