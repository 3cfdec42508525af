# A fresh key with an old time was judged twice

**Found by** `sim --seed 127`, once rests had changed its timing.

A record with an automatic key was 3.6 ms old when it came. That was past its lateness, but the seal was further back still, so it was saved at its own time. The standby looked it up when the retention's horizon lay between that time and the key's. It found nothing, and logged the record as `late`.

**Cause.** `Lookup::has_expired` took an earlier attempt's stamp to be no older than the key's time less the lateness. That holds only while the seal keeps up.

**Fix.** If there may have been an earlier attempt, the record's own time must be retained too. Otherwise its verdict is `unknown`. Only that seed tests it.
