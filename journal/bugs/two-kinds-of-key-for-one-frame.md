# A pair numbered one frame in two ways

**How it showed.** Two stamps were off their grid in a standby's first second. `--with-late` then doubled every frame, and after a
takeover on-time frames were `out_of_order`. At a lone gateway, later uneven stamps collided.

**Cause.** Each run chose between report numbers and nanoseconds from its own first second.

**Fix.** A sensor's way of numbering is fixed when it is registered. If it counts reports, a frame that is off the grid, or a
second frame of one report, is numbered by its time in session 0.

**Tests.** `Routes.AnUnevenTimeIsNeverKeyedByItsCount`, `Routes.BothOfAPairGiveAFrameOneKeyWhateverElseEachHasHeard`,
`test_a_pair_agrees_on_keys_although_stamps_were_uneven`, `test_frames_with_uneven_stamps_are_kept`.

**Cost.** An uneven frame leaves a gap in the count, so pictures wait out `lateness` there, as for a lost frame.

**Considered.** Always watching, and switching the sensor to nanoseconds. The two would still differ until the catalogue reached
the one that had missed the uneven frame.
