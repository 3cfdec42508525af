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
