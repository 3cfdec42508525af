# A disk with no room for a block was not freed

**Found by** a review of the stated limits against the promises.

**How it showed.** Expired log behind a held span stayed, and with rollups nothing expired.

**Cause.** Each step that frees room first needs some, and its size was fixed. A trace of the case with tiny blocks showed two more causes. All the blocks of a leaf, and then the whole leaf, had to fit. And after each success the plain rewrite came first, failed, and cost a second.

**Fix.** Blocks take at most half of the free room. After a failure, rollups are made over shorter spans. Indexes wait, and on a full disk rollups come before rewriting. A long log keeps a file of two blocks, which it gives up when such a step finds no room.

**Other ways, wrong turns, and what is left.** Smaller blocks alone made it worse. Each repeats the picture, so five records took 6,995 bytes for 6,847 of log, and the last room went until the base could not be saved. Such a block is now given back. A program that takes all room as soon as it is freed still wins.

**Test.** `NoRoomForABlock.*`, `TheLastOfTheRoom.*` with tiny blocks and its first goal, and `test_full_disks_with_everything.py`.

**Cost.** 20 MB for each replica whose log is over 80 MB.
