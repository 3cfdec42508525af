# A stopped gateway left no gap for its relays

**Who found it.** An independent test of the clients.

**How it showed.** A relay tripped and reset while its gateway was stopped for an upgrade, or was dead in a power cut of the whole site. `events` showed nothing, and neither did `gaps`.

**Cause.** A silence began only when a group gave a stream up. A clean stop closes the stream itself, and after a power cut the next run takes its place first.

**Fix.** A named gateway's stream begins one however it ends, unless a standby is waiting. It lasts at least until 2 s before the next run started. That instant was already in the request, as the number of the run, so no message changes.
The first version had no margin. The new run's first record then fell inside the silence, and the gap shrank to 20 ms.

**What the fix broke.** An independent test found that stretching an open silence made a final gap vanish, once a spool brought a record from its new part. That part is now a silence of its own.

**Tests.** `test_relays_gaps.py`.

**Cost.** `status` now warns of a stopped gateway that has sensors with no rate. If the group was down too, the last 2 s are not listed. If the next run saves a change from within the silence, the gap begins only there.
