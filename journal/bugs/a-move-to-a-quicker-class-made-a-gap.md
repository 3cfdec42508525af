# A move to a quicker class gave a relay a false gap

**Who found it.** An independent test of the writers. [An earlier fix](a-stopped-gateway-left-no-gap.md) brought it in.

**How it showed.** With no fault, the gap was about as long as the old class's lateness.

**Cause.** The gateway finished its emptied stream, which begins a silence at its last seal. The move is dated by the quick group's seal, a lateness later.

**Fix.** A named gateway keeps such a stream until it has sealed each move.

**Not taken.** Naming the sensors that have left in the Finish, which would change a message.

**Test.** `test_a_move_to_a_quicker_class_leaves_no_gap`.

**Cost.** One more batch.
