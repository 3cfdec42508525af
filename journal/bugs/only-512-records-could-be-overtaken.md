# Only 512 records could be overtaken

**How it showed.** In an independent test of the core, a sensor's even `seq` came before its odd ones, all within the lateness. Of 2,000 records, 488 were `out_of_order`.

**Cause.** The stamper kept 512 gaps and 512 lifts, in vectors, whatever the lateness. A lifted record also left room for only 512 before it.

**Fix.** Gaps and lifts are ordered maps, and are forgotten when the seal passes them. The limit on gaps, and the room, are now 1,048,576, which `docs/limits.md` states.

**Cost.** An allocation for each gap or lift, and about 64 bytes more for each sensor. Records that come in order touch neither.

**Tests.** `InheritedOrder.ThousandsOfRecordsMayBeOvertaken`, `Stamper.RemembersEveryLiftAboveTheSeal`.
