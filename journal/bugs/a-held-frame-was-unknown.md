# A frame under a hold was `unknown`, and was lost

**How it showed.** Only a standby heard a frame, and was then cut off for longer than the retention. When it came back and took over, the frame
was `unknown` and in no log, although a hold kept its span. The audit found it, with seed 625410.

**Cause.** A key that is not found, whose time is kept, is new. There was one exception, for a script that uses an expired key again with the
present time: a record that came on time, and is behind its count. But that was asked when the look-up was answered. By then the count has passed
any record that has waited.

**Fix.** The replica names the horizon by which it takes keys for expired. The exception holds only for a record timed after that, since only then had
its count passed it at an earlier time. It never holds for a device's frame, whose key follows from its time.

A reading of the same code found another loss. Under a hold a key was new only if a later one is saved within the hold, since a record may have been
lifted out of it. So frames were lost if the writer had missed all from them to the hold's end. Nothing lifts a frame, and its time now decides alone.

The simulator's sweep found a third. Each of a sensor's groups had to show that later key, though the sensor was in only one at the hold's end. Any will do now.

**Tests.** `OnlyTheStandbyHeard.*`, `UnderAHold.ARecordIsLoggedThoughItsSensorWasAwayForIt`.

**Cost.** A trailing field in two answers. An earlier release's replica names no horizon, and an old key with a new time is then logged, and not `unknown`.

**Considered.** Dropping the exception, which would call such a script's on-time record `late`. Working out the horizon from the retention, which is wrong
just after that is raised.
