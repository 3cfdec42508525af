# A newcomer chased its peer's base

**How it showed.** CI failed the story `hold-is-added-during-a-replacement` on seed 16: the newcomer took 4.3 s to catch up, where it mostly takes 0.1. Of 1,000 seeds, 7 failed. An earlier commit failed as often on other seeds, so CI's twenty had passed by luck.

**Cause.** A peer that answers "beneath my base" is marked as failed, and its base is then copied. So the next fetch went to the other two, which that story makes silent, with a timeout that doubles up to 1 s.
By then the first peer's base had moved on, and it all began again.

**Fix.** After a copy, the next fetch goes to the peer that was copied. That is only if the copy got somewhere, so a peer with damaged files is still passed over.

**What is left.** Seeds 901 and 910 of that story fail otherwise, and 901 did before. The newcomer asks for a base that is no older than its own, the peer does not raise its own within the 2 s that it is given, and the next try asks for a newer one.
The replacement then never ends, though nothing is lost. Seed 1715 on 0a95d5dc is akin: with chunks of 1 KB, a paced copy was slower than the history grew. Both belong with catching up.

**Later.** A span is now [merged in](../repair-by-merging.md) without moving the base, and all of the first 1,000 seeds pass.
