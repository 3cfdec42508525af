# A record of a forgotten session was `unknown`, and lost

**How it showed.** Under a retention, an untimed record that over 16 later sessions had overtaken was `unknown` and in no log, though nothing of its session had expired.
So was each new untimed record of a session that was still in use, once sessions on both sides of it were forgotten.

**Who found it.** The simulator's sweep found the first, about once in 50,000 runs. A reading of the code found the second.

**Cause.** A replica kept only the least and greatest of the sessions that it had forgotten. Once any record of the sensor had expired, it took every key between those for expired.

**Fix.** The tails keep the forgotten sessions in up to 32 ranges, each with its first and last stamp. Ranges are joined where that loses nothing: both have expired, or their sessions
came in turn, so that the picture at the horizon shows how far they had got. Otherwise the two that span the least time are joined. A key above a remembered count is never taken for expired.

**Tests.** `SessionsUnderARetention.OneThatIsForgotten*`, `.Hundreds*`, `.OneGoesOn*`.

**Cost.** A trailing field in `base`, of up to 930 bytes for a sensor with over 17 sessions. If over 48 sessions overlap within the retention, the one range that the horizon is in counts as expired whole,
which is at most about a sixteenth of the retention early. No bounded memory could be exact there: any subset of those sessions may have had a record that is deleted, and what is kept does not show which
(`SessionsUnderARetention.HundredsThatOverlapExpireEachInItsTurn` is expected to fail). Sessions that were forgotten under an earlier release count as expired, as before.

| Considered | Why not |
|---|---|
| Forget no session until it has expired | A writer with a session for each record would fill the memory. |
| Note the greatest session among the expiring records | Every expiring block would be read, and a busy group expires more in a step than it may read. |
| Take the key for new | A retry of a key that was saved, and has expired, would get a second verdict. |

**A wrong guess.** We had held that any bound only moves the fault. It does for a bound on sessions, but not for one on ranges of time, since the horizon passes through only one.
