# A key that was `future` was saved once its rejection had expired

**How it showed.** Under a retention of 3 s, twelve records with every other `seq` were 12 s ahead, and `future`. Sent again when their time had come, four
were saved. A tester found it.

**Cause.** A key that is not found is new if its record's time is still kept, since a first attempt would have been found. But a `future` entry expires by when
it was logged, which is before its time. A base lists only eight runs of expired rejections exactly.

**Fix.** A base also keeps, for each session of a sensor, up to eight ranges of keys and times that cover the rejections which expired while their times were kept. A record
within one is `unknown`. A range goes once its times have expired too.

**Test.** `ExpiredRejections.AreUnknownWhenTheirTimesComeAndShutOutNoOtherTime`.

**Cost.** Trailing fields in `base` and in two answers. Past eight, ranges are joined, so an unused key within one is `unknown` at a time within it.
A device's frames are exempt, since one from the future leaves its key to the true one.

**A mistake on the way.** At first ranges were joined across sessions. One then had every key that the lower session was yet to use, and its on-time records were `unknown`. A tester
found that. Now a sensor has at most 128, and past that the lowest session's are forgotten. Test: `ExpiredRejections.OfTwoSessionsShutOutNeithersLaterKeys`.

**Considered.** Keeping such entries until their times expire lets a wild clock fill the disk. Refusing every key beneath an expired rejection lets it shut its sensor out.
For that reason too, a rejection that its session has gone back beneath is [in the end forgotten](a-rejection-shut-out-lower-sessions.md).
