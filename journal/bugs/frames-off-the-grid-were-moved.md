# Frames off their rate's grid moved to later instants

**How it showed.** A PMU's times drifted 7 ms off its grid, and UDP swapped some frames. Each that was overtaken was saved at its successor's stamp.
After a restart in an outage, some moved by 800 ms.

**Who found it.** A tester.

**Cause.** Such a frame is numbered by its time in session 0, which is the shape of an automatic key. Those are stamped in order of arrival.

**Fix.** Where keys follow from times, such a frame is never lifted past a later one, and no counted frame is lifted past it.
The test tries every order of four frames with every choice of which are off the grid.

**Test.** `KeyedByTime.NoOrderOfArrivalMovesAFrameWhicheverAreOffTheGrid`.

**Cost.** None. Keys are as before.
