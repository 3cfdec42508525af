# Four commands left half a change behind

**Found by** an independent test of the operator's tools. The seeded test of keeping showed the second, and had been given a retry.

**How it showed.** A restore that did not fit stopped the dataset in use. A restore failed if a killed one's first entry arrived late. A prune deleted what a stale twin of the manifest needed. A refused change of tier ended eviction.

**Cause.** Nothing compared the backup with the free room. Freeing a name and taking it were not retried together. Files were deleted by the manifest alone. The first of two changes was not taken back.

**Fix.** A restore checks the room, and nodes keep 128 MB back from it. It frees and takes the name in one loop. The twin is renewed before anything is deleted. The local retention is put back.

**Test.** `test_interrupted_keeping.py`, and `test_drawn_keeping.py` without its retry.

**Cost.** A restore needs 64 MB more of free room.
