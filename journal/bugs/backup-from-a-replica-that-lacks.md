# A backup took a replica's word for what its group has

**How it showed.** A tester cut one replica of an open archive off from its peers. `backup` copied that one and exited 0, and 1,000 rows of 21,000 were restored.
A backup from a replica that had lost a held span likewise lacked it. A reading of the code had found both, and also that a file of the
backup that had been cut short, as by an interrupted copy of the folder, was reused by every later backup.

**Cause.** A verified replica is right about what it has, and may have less than its group. A live dataset's instant covers its records, and nothing covered the rest.

**Fix.** `Yardstick` is taken from the whole roster: the most that can have been acked of each stream, and the held spans that not all lack. A source that
has less is passed over. A file is reused only if its size is right.

**Tests.** `tests/system/test_backup_sources.py`, `tests/unit/admin/yardstick_test.cpp`.

**Cost.** An open archive cannot be backed up from one replica alone. Damage that keeps a file's size is found only by `backup --check`, since reading every byte
each time would make no backup incremental.

**Wrong guess.** The first test filled one replica's disk, and the second paused it. Both passed without the fix too.
