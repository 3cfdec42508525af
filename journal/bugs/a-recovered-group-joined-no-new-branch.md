# A recovered group joined no new branch of its tier

**How it showed.** After a forced recovery and a restart of every node, the tier got no more cuts, so a restore would have lost everything since. `status` blamed the tier.

**Cause.** With no living keeper among its peers, a group needs the directory's voucher. That travels in a `FileChunk`, and a recovered group takes chunks only from peers that continue its history. The directory's writer is usually no peer.

**Fix.** `Replica::admits` lets in a chunk that has only vouchers. A voucher still counts only if the tier has its note.

**Test.** `test_a_recovered_group_joins_the_branch_that_a_restart_begins`.
