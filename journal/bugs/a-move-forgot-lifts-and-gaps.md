# A move forgot a sensor's lifts and gaps

**How it showed.** In an independent test of the core, a sensor with unsealed records was moved, and its next writer stored `seq` 2 before `seq` 1, or a newer value before an older, lifted one. Over 16 MB of unsealed records did the same with no move.

**Cause.** Those records stay in the old group, and the note of the move told only of the latest. The stamper took everything below a lone record for one gap with no lower bound. A node sent no recent records at all once they passed 16 MB, values included.

**Fix.** A gap is open only where every record that could lie in it is in view, so a tail opens none. The notes of a move and of an arrival carry the gaps and lifts above the move. A writer starts from those, and then applies the new group's records. A node sends recent records without their values, and at its limit sends those that it has read.

**Considered.** Reading the old group's records would need no limit, but a writer must be able to start while that group is down. A move that waits for its sensor to have no gap or lift might never be made. Starting from all the tails on the way does not work: for a sensor that has come back, they tell of its later stay.

**Cost.** A note grows by 16 bytes, and by 64 for each gap and 28 for each lift, within the limits in `docs/limits.md`. A node decodes and encodes the recent records once more. After a move by an earlier release, a straggler among the old group's records is `out_of_order`.

**Tests.** `InheritedOrder.*Move*`, `InheritedOrder.ALiftIsKnownWhileTheOldGroupIsDown`, `test_order_of_wide_records.py`.
