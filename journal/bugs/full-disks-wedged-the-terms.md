# Two full disks kept out the retention that would free them

**How it showed.** `status` advised a retention, the command exited 0, and no term committed. `hold add` exited 5.

**Cause.** A term is cut at the most that any replica holds. The third replica had room, went on storing, and the full ones could not fetch that far. Settings came only with a term.

**Fix.** A replica refuses records once its peers' Hellos show that no majority could store them. A fetch for a term may use the reserve down to 4 MB.
And a replica that is short of room goes by the directory's Amend itself, while a quorum knows of nothing later (E2).

**Tests.** `test_full_disks.py`, and `test_full_disks_and_terms.py` for cuts that cannot fit.

**Cost.** A group stops up to 32 MB sooner.

**Wrong guesses.**
- The first two changes passed every known case. But eight gateways leave 64 MB on the one replica that is up, which fits no reserve.
- Cutting at what two replicas hold is safe only if all three are verified, and full ones have often just restarted.
- An Amend that counted for good could outlive its undoing, since a group whose settings already agree is sent no other.
