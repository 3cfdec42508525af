# New records were `unknown` because a higher key had expired

**How it showed.** Under a retention, three kinds of new record were in no log: unkeyed ones after one from a clock that was
ahead, a late one under a hold, and a frame from the far future. An expired rejection either shut out all lower keys or was
forgotten.

**Cause.** A replica took every key below an expired one for expired, and the gateway believed it.

**Fix.** The answer says which spans are kept. A key that is not found is new if its record's time is in them, or this run made
the key within them. A base lists each sensor's last eight runs of expired rejections exactly, and those stay `unknown`.

**Tests.** `Expired.*`, `Store.OneWildKeyDoesNotExpireAllThatFollow`, `test_a_late_record_under_a_hold_is_logged`,
`test_a_frame_from_the_far_future_is_logged_under_a_retention`,
`test_a_record_from_a_clock_that_was_ahead_shuts_out_no_later_one`.

**Cost.** Trailing fields in two answers and in `base`. Beyond eight runs, rejections are summed up as before.

**Considered.** Going by the time alone. A script that reuses an expired key with the present time was then logged as `late`, so
one that comes on time and is behind its count stays `unknown`.

**Found afterwards.** A record that was lifted out of a hold, and had expired there, was logged as `late` on a retry. Under a hold
a key is now new only if a later key of its session is saved within it (`UnderAHold.*`). A standby's short search also made a held
key `unknown`, so it now proves nothing.

## A sensor with several counts

**How it showed.** An overtaken, untimed record was `unknown` a moment after it was taken, in about one simulated run in 5,000. Its
sensor mixed counted and automatic keys, or sessions.

**Cause.** The picture at the horizon has one record of a sensor. If that was of another count, nothing showed how far this one had
got by then, so every unused key of it was taken for expired. The same reading had a worse flaw: it took automatic keys to rise. One
that had overtaken the last to expire was saved a second time.

**Fix.** As the horizon moves, the base notes each such count's greatest expired key. It is taken from the tails or the picture if they
show it, and otherwise from the expiring records, newest first. Automatic keys that came out of order count as expired up to their greatest.

**Tests.** `SeveralCounts.*`, `Expired.AnUntimedKeyAboveAllThatHaveExpiredIsNotUnknown`, `Expired.AnAutomaticKeyThatOvertookTheLastToExpireIsNotSavedAgain`.

**Cost.** A trailing field in `base`, of 16 bytes a count. A step of expiry may read up to 16 blocks. If that is not enough, or one is damaged,
the count is not listed, and its unused keys are `unknown` as before.

**Considered.** Seeking the count's first kept record at each look-up leaves in doubt the hole just before it, which for a slow sensor is the
latest. Listing holes or changes of count in the tails has no bound.

[Forgotten sessions](a-forgotten-session-was-unknown.md) and [rejections in other sessions](a-rejection-shut-out-lower-sessions.md) were mended later.
