# A held span without its late view

**How it showed.** Once in about eight audits with seed 6, two replicas refused a picture with late records at second 758.17, within a hold: "the late records up to 830.00 are past the retention". 830 was a peer's horizon. The run's folder was lost, so this was traced by reading, and then reproduced in a unit test.

**Cause.** The hold had lost nothing. A replica that had been away kept records up to 830 that its peers had deleted, and rightly listed those as lacking their late view. Before a read by name or pattern, a reader asks for the greatest sensor id, to learn whether its catalogue is new enough. A replica answers that as of its edge, which is in memory. In a quiet group the edge stays at the base that the replica took, which was 830. The check for a missing late view then judged that instant, and counted a span's end as inside it. E6 did not step in, since the span that was asked for lacked nothing.

**Wrong guess.** That a merge had marked the hold itself, through early votes or take-backs. No merge can, while its peer has the hold.

**Fix.** That question shows no late record, so it is not checked. The check now treats the ends of a span as the check for records does. Before, it also refused a hold's first and last instants.

**Test.** `Merge.AHeldSpanKeepsItsLateViewBesideOneThatLacksIt`.
