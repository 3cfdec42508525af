# An expired key was saved again

**How it showed.** A retry of seq 1 was saved after it had expired, since the sensor's last expired record had no `seq`. The old
value returned to the picture.

**Cause.** The search took the key of the latest expired record for the greatest.

**Fix.** It goes count by count, from the tails in the base. For a sensor that an earlier release wrote, any key up to its
greatest may have expired unless its count is known.

**Tests.** `Expired.AKeyOfAnyCountIsUnknown`, `test_an_expired_key_is_not_saved_again`.

**Cost.** None beyond the counts in the tails.

**A mistake on the way.** For a while no look-up of an overheard record could say `expired`. That was meant for a standby's short
search, but after a takeover it saved an expired key again. The simulator's automatic keys showed it within minutes; see `ATakeover.*`.
