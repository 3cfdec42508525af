# A stream of events and one read select differently after a rename

This is open, and no fix keeps the other promises.

**Who found it.** A reading of the triggers against their rules.

**How it shows.** `yard/b` trips, and is then renamed to `north/b`. One `events --sensors 'north/*'` over both has the trip, and `events --follow` has not.

**Cause.** One read selects by the names at its span's end, and a stream by those of each event's instant.

**Why neither can change.** A stream has printed the span up to T1 before anybody knows of a rename at T2. To equal one read of every span, the read up to T2 would have to begin with the read up to T1. Those are final answers of 0.7.0, and they differ in just this case. So one of them would have to change, against P3, and `--sensors NEW` would silently lose the events from before a rename.

**Test.** `test_it_has_them_though_a_sensor_enters_the_selection` is expected to fail.
