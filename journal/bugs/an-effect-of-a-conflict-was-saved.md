# An effect of a conflict was saved

**Who found it.** An independent test of the core.

**How it showed.** A relay counted from 1 again with no new session, so its trip was a `conflict`. The breaker's record named the token that `append` had given for the trip, and was saved. Pictures showed the breaker open and the relay not tripped.

**Cause.** A token had only the key, so the key's first record was taken for the cause.

**What would not do.** Letting the writer remember its conflicts. The question may reach it before the second record has been judged, and that record may have gone to another gateway.

**Fix.** A token from `append`, or from the verdict `conflict`, has 46 bits that stand for the record's values and time. Every report of a saved cause has the same of the record that stands, and the effect is rejected if they differ.
In the text they take the place of the hint, as an instant of 1824, so 0.7.0 reads such a token as before.

A writer's memory of verdicts has no values. Without more, every old cause would be sought in the log, and a backlog of effects would never drain. So once it is asked about contents, it keeps 8 bytes more for each record, within the same 64 MB.

**What the fix broke.** With the tier down, a replica vouched for a sensor's latest record by its key and stamp alone, which no longer sufficed, so its effect was rejected. An independent test found that. The replica now takes the values from its latest picture (`test_causes_in_the_tier.py`).

**Cost.** A checksum for each single `append`, and for each acked record of a writer that is asked. Records that differ only in their values are taken for one in 1 case of 16 million, and only in their times in 1 of 4 million. Nodes and gateways of 0.7.0 do not compare.

**Tests.** `Causes.AnEffectOfAConflictIsRejected`, `ReusedKey` and `AppendedCauses.TheirWriterVouchesForOldOnes`.
