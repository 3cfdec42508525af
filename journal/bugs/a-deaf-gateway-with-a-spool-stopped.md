# A deaf gateway stopped sooner with a spool than without

**How it showed.** A gateway with a spool and 100,000 records a second heard no replica for six seconds, while its batches arrived. After four it stopped sealing, lost its stream,
and its on-time records were `late`.

**Who found it.** A developer, while [mending the same](a-deaf-gateway-was-cut-off.md) for a gateway with no spool.

**Cause.** To a gateway, deafness and an outage of its group look alike. In an outage a spool is to keep its memory level, so it kept only 8 MB unacked after four seconds.

**Fix.** After three seconds a lone gateway keeps its unacked batches only in the spool, which had their records already, and goes on. It can then neither send them again nor report them.
So once it hears a replica it replaces its stream, as a restart does. What was delivered is found by its key, and the rest is above the new floor.

**What failed.** The first try told those verdicts as repeats, so the totals lacked them. Such records now carry a mark.

**Tests.** `Pressure.ABusyGatewayWithASpoolThatIsDeafForManySecondsHasNothingRejected` and `BatchesThatHaveLeftMemoryAreSavedOnceWhetherOrNotTheyArrived`.
The simulator's runs are too short for this, so 3,600 seeds were run once with the three seconds cut to 20 ms.

**Cost.** An outage of over three seconds, with 6 MB unacked, ends in a new stream. Its records are judged twice, those that were delivered are looked up,
and the frontier moves only once all are sent again.

**What remains.** The limits of any gateway: 2,048 batches, and a quarter of its buffer. Here that, or 64 MB, must last for the first three seconds.
