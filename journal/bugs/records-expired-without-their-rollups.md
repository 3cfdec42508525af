# Records expired without their rollups

**Who found it.** An independent test of rollups.

**How it showed.** After rollups were turned off and on, up to a minute of records got none. Records that only a hold kept got none. A replica that was away across a change of step made coarser rollups than its peers, and two replacements then lost the finer ones.

**Cause.** Turning them off kept the mark of how far they had got. They began at the horizon, above the holds. And each replica used the step of the moment at which it did the work.

**Fix.** Turning them off clears the mark. They begin at the oldest span that is kept, and a dropped hold stays until it has them. The config remembers the step that was in force for each stretch that fell due, so all replicas make the same ones.
The block that rollups wait for may now also use the last of a full disk, as any other step that frees room does. That was found by reading the code.

**Tests.** `test_rollup_changes.py`, and `NoRoomForABlock.TheLastOfTheRoomIsUsedForRollups`.

**Cost.** A config has up to 16 more entries.

**What is left.** Rollups are only appended. So a hold that 0.7.0 has passed over gets none, unless rollups are turned off and on.
