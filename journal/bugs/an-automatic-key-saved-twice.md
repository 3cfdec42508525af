# An automatic key was saved twice

**How it showed.** On a sensor that had ever had a `seq`, a spooled or retried record with an automatic key was stored again by a
new stream. A `future` one became `saved`, and an effect of a saved one was rejected.

**Cause.** A sensor's tail had one greatest key. Any numbered session hid session 0, so every automatic key looked new.

**Fix.** Tails also keep the greatest key of session 0. Where an earlier release left that out, every key made up to the moment of
loading is looked up.

**Tests.** `AutomaticKey.*` in `one_verdict_test.cpp`.

**Cost.** A trailing field in `base`, in tails and in a move's note.

**Considered.** Treating an unknown greatest key as infinite. An old sensor would then have needed a look-up for each record, for
ever.
