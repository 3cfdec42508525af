# A stalled backup lacked saved records

**How it showed.** One node was down and another's clock was an hour slow, so an idle group's frontier stood. A record was saved. `backup` said "stalled", exited 0, and lacked it.

**Who found it.** A tester. A reading of the code found the second case.

**Cause.** A backup was cut at the least frontier, and a record is acked before it is stable. So any stall dropped all that had been saved past it, in every group.

With a writer at work the frontier moved, but "the present" was a tie between two nodes' clocks, which a slow machine broke its own way. That backup lacked the last `lateness`, and said nothing.

**Fix.** A stalled dataset has a second instant, up to which saved records are kept. It is how far the working groups were copied, or else the last stamp. The stalled groups are copied, each time after asking a majority what may have been acked,
until a pass adds nothing up to that instant. So no effect lacks its cause. A restore starts from there, and shows a gap from each stalled stream's seal. If no majority answers, the cut is at the frontier, as before.

A tie of clocks goes to the later one, which the group's ceiling bounds.

**Not taken.** Exit 3 for every stalled backup, which would keep no record more. Copying batches that are held and not delivered: a term may discard them, and the next backup would take that for a loss.

**Tests.** `test_backup_stalls.py`.

**Cost.** Such a manifest has version 2, which earlier releases refuse. A backup beside a group with no majority takes 5 s longer.

**The refusal test's set-up.** It waits until `status` sees the wrong clock that stalls the group. Before, a read that timed out on a busy machine could pass for that stall.
