# A lost batch that nobody missed

**Symptom.** `sim --many-writers --seed 10` failed P12: the frontier stood still for 58 ms after a cut of 8 ms.

**Cause.** A writer that seals ahead lets its acks wait for 40 ms, and polls only 15 ms after an ack that it wanted. A batch is sent again only in answer to a poll. The replicas said their count for each later batch, and the writer took no notice.

**Fix.** A row that stops short of a batch whose ack could wait now causes a poll at once, and only one.

**Test.** `ManyWriters.ALostBatchIsSentAgainWithTheNextThoughItsAckCouldWait`.
