# An overtaken effect was out of order after a backlog

**How it showed.** The simulator's sweep, once a restarted gateway was offered its records in the order of their arrival: an on-time effect was `out_of_order`.

**Cause.** A record that follows a gap waits until the input has been read `lateness` past it. A backlog is read a parcel at a time, and a parcel counted as read
as soon as it was taken. So the record was stamped although the missing one was next in that parcel, and that one's cause then lifted it too far to fit.

**Fix.** While a parcel is judged, the input counts as read only up to its start.

**Test.** `HeldUp.ARecordThatOvertookAnEffectWaitsForItInABacklogToo`.

**Cost.** In a backlog, what follows a record that is really lost waits until the end of its parcel.

**Wrong guess.** The first test passed without the fix, since a plain record after a gap takes a shorter way, which always waits.
