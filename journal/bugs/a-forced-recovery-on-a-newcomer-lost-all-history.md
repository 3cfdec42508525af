# A forced recovery on a newcomer lost all history

**How it showed.** A spare had taken a dead node's vote, and the other two nodes went down before it had fetched anything. `recover` said that seconds were at risk. The three old nodes returned, set their folders aside, and `status` advised deleting those. The history stayed `unavailable` for ever.
With no recovery, a node that returned with the history in its log, or in blocks that were cut elsewhere, was of no use either.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** A newcomer asked only its peers and the replicas that had left, and only for files by name. A folder that was set aside was never opened again. A merge with a node that has only a part would have called the rest expired.

**Fix.** Rule E8. A replica that misses a file asks every node for its span. Any copy of the same life that is not at work answers, whether it has left, is unverified or was set aside. It offers files that have exactly the records asked for, and cuts them from its blocks or its log where it must. It stops at what it knows to be final, and at the first span that only one of the two branches has given up. The asker grafts those files in, and keeps the rest of the span listed under a name that no file has.
`recover` names the history that only the missing nodes have, and no message advises deleting a folder.

**Not taken.**
- Letting the asker cut the blocks, as a merge does. A block that reaches past the fork would then lie in its folder, where the search for a lost index's children could adopt it.
- Keeping an abandoned replica in place until the history is whole. It may be needed as a voter, and folders that 0.10.0 set aside would stay unread.
- Rebuilding the missing file byte for byte. An index that also covers later times cannot be rebuilt.

**Not fixed.** Files of the late log and rollups come back only under their own names. They are small, and the late log is fetched first. History that no node brings back stays `unavailable` until it expires.

**Cost.** While a file is missing everywhere, one small message to each node every 2 s. A node opens a folder that was set aside on its live thread, as it does any replica.

**Tests.** `model/taken_back.pml`, `StrandedNewcomer.*`, `TwoBranches.*`, `test_taking_history_back.py`, and `sim --lost-history`.
