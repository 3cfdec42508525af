# A script's late records held up other sensors' pictures

**How it showed.** While a script sent only records that were a minute old, every picture waited the whole `lateness`.

**Cause.** A script has no side stream, and its ordinary one seals `lateness` behind the clock, in case an on-time record comes.

**Fix.** If all its timed records in a group have been over a second too late, and another writer is there, it seals at its clock while a reader waits.
Its first recent record ends that for good.

**Test.** `test_a_scripts_late_records_hold_up_no_picture`.

**Cost.** Such a script's first recent records may be `late`, as a new script's may. A side stream alone would cost the same, and the late lane
cannot work without an ordinary one.
