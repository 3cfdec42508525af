# A sensor forgot its count after another kind of key

**How it showed.** After seq 5 and one record with no `seq`, or of another session, seq 3 was saved and became the picture. A
timed record of a lower session was also lifted past a higher one.

**Cause.** The stamper and the tails knew only the latest record's session.

**Fix.** Both keep `Counts`: how far each of 16 other sessions has got, and the range of those that are forgotten, whose records
are `out_of_order`. Gaps stay open across other keys. A timed record is lifted only past its own and lower sessions.

**Tests.** `Sessions.*`, with and without restarts; `test_a_lower_seq_is_out_of_order_whatever_came_between`.

**Cost.** Trailing fields in `base`, in tails and in a move's note: up to 700 bytes for a sensor. A writer that numbers its
sessions at random has records rejected after 17 of them. Sessions that were left under an earlier release are not known.

**Considered.** Rejecting every lower session. A frame that is overtaken at midnight has one, and so has a device whose clock is
set back.

**Found afterwards.** A replica leaves a batch out of its tails if the next has later records of the same session. In session 0 that
dropped counted keys behind automatic ones, and automatic ones that came out of order. I first searched the moves, since the case
had some. Test: `InStep.SkipsNoKeyOfSessionZeroThatTheNextDoesNotStandFor`.
