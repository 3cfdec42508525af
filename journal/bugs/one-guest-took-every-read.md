# One guest took every read of `serve`

**How it showed.** A guest held 256 idle subscriptions, or four downloads that it did not read. Everyone else then got 429.

**Who found it.** An independent test of the guards.

**Cause.** Reads, exports, the memory for pictures and that for large answers each had one count for all.

**Fix.** All four are an `Allowance`. Guests have half as much again between them, and one guest half of that.

**Not taken.** A share for every credential. A utility's own consoles often share `reader.pem`, and would have lost three quarters of their documented limits.

**Test.** `test_a_guest_that_holds_all_it_can_leaves_room_for_the_others`.

**Cost.** A guest has 64 reads and one export at once. `serve` can take half as much memory again. Two guests together can still fill the guests' part.
