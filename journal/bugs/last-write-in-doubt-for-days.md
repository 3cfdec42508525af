# An idle log's last write stayed in doubt for days

**How it showed.** By reading. Only a later entry shows that a batch was synced. A live group writes one within 100 ms, but
the directory or an open archive may write none for days. Damage to that batch then passed for a torn write, and the replica
counted as intact without it.

**Cause.** Nothing was written unless there was something to store.

**Fix.** Once a second, such a log that ends in a batch with no witness gets an entry that ends no stream. Earlier releases
read it too.

**Test.** `Damage.TheLastBatchOfAnIdleArchiveIsNoTornWrite`.

**Cost.** One more sync after a burst of changes, off the path of any ack. The last two writes before a crash stay in doubt,
as they must.
