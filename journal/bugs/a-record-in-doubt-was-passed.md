# A record in doubt was passed

**The problem.** After a step of its wall clock, a gateway keeps a record that seems `future` for up to 100 ms, since the sensors may yet bear the step out. That list was outside every sensor's line, and the sources counted as read past it.
So everything that waits for a missing record gave it up. This was found by reading, and the tests of `RecordInDoubt` then showed three forms:

- The sensor's next record, if it had no time, was stamped by the old clock. The first was then `out_of_order`.
- With automatic keys, both were saved, in the wrong order.
- An effect of the record was `cause_rejected`, and the record was saved afterwards.

**The options.**

| | |
|---|---|
| Hold every record behind one in doubt | One wild sensor would send all the others down the slow path, in every turn. |
| Keep it in its sensor's line | The line holds the seal only at the record's own time, and a standby or a gateway with no stream has no lines. |
| Hold its sensor's later records, and count the sources as read only up to it | Chosen. Gaps, causes and the seal all go by that one instant already. |

**The cost.** If a sensor sends wild times while its gateway's wall clock has just stepped falsely, the frontier waits for up to 100 ms at a time, until the step is taken for false.
