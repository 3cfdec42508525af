# A span came back without its objects

**Found by** an independent test of replacements with a tier.

**How it showed.** A node was replaced while it was down, history expired, and the retention was lengthened. When the node returned, it handed over a span whose files it had evicted and the tier had deleted. Every backup then failed, and one replica said `unavailable` where the others said `expired`.

**Cause.** A base lists evicted files, and nothing compared it with what the manifest keeps. That holds by itself only while the replica has its claim.

**Fix.** A replica lets a span expire if its files are evicted and the manifest no longer keeps it (O8). It does not take that span again from a peer that has only evicted files of it.

**Other ways.** Refusing the span at the merge would not help a node that returns with an old disk, or a cluster that has such a span already.

**Test.** `test_a_span_that_comes_back_without_its_objects_has_expired`.

**Cost.** For a round of the tier, 2 s, reads of the span may still be `unavailable`.
