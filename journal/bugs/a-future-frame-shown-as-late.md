# A frame from the future was shown as a late record

**How it showed.** A spooled frame from the future came back after the frontier had passed its time. It was logged as `late`, and
`--with-late` showed it at its false time.

**Cause.** The door, the live lane and the late lane each said `late` without looking at the mark that the frame carried.

**Fix.** All three take their verdict from `verdict_when_late`, and the short cut that logs a whole parcel stops at a marked
record.

**Tests.** `FutureThatIsLateToo`, `test_a_spooled_frame_from_the_future_is_not_in_the_late_view`.

**Cost.** None.

**Still open.** While every passed record was `late`, two gateways that logged one key at once agreed by necessity. Now one that
heard it early says `future`, and one that did not says `late`. The log keeps the first entry, but each tells its caller its own
reason (`BothOfAPair.ThatHearARecordAtDifferentTimesGiveOneReason`). A device's frames are not affected, since a `future` one has
another key. Leaving such records to the writer does not close the race, and a second look-up after each entry would double the
cost of every backlog.
