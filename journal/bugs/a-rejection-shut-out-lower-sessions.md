# Expired rejections of one session decided for another

**How it showed.** Under a retention, with several sessions on a sensor, it showed in two ways. Once over eight runs of rejections had expired, new untimed records of every lower session were `unknown`, and in no log.
And a key that was `future` was `late` when it was sent again.

**Who found it.** A tester, with random retries on real processes.

**Cause.** Past eight runs, one key stood for all lower keys of the sensor, whatever their session. To keep that from shutting a sensor out, a run was forgotten if the sensor's latest record had a lower key.
With interleaved sessions it often had.

**Fix.** Such a key now stands only for its own session. Past 24 sessions the lowest are joined, but never across one that is in use. A run is spared only if its own session has gone back beneath it, and 64 of those are
kept exactly. Past 128 ranges of `future` times, two of one session are joined, where the lowest session's were forgotten.

**Tests.** `SessionsUnderARetention.ExpiredRejections*`, `.AFutureKeyGetsNoSecondVerdict`, `Lapsed.*`.

**Cost.** A trailing field in `base`, of up to 1 kB for a sensor. The old field is still written, so an earlier release reads the base as before.

**Limit.** With over 64 separate runs of expired rejections above where their session has since got, the lowest are forgotten. Keeping all would let a wild counter fill the memory, and joining them would let it shut its session out.
