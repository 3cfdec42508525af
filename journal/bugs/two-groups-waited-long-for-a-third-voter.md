# Two kinds of group waited long for a third voter

**How it showed.** A removed group waited 30 s, so a reset after 15 s stopped every picture. After a retention had been lengthened, a newcomer copied nearly the whole history before it voted.

**Who found it.** An independent test of newcomers, on real processes. The audit had met the first as a wait in vain.

**Cause.** The long wait of archives was given to any group that takes no records. And a newcomer must list every span that a peer has (E5), which took a merge that could not leave its files to follow. It opened the oldest index, which had yet to come, and so fetched all beneath that.

**Fix.** Only an archive waits long. A newcomer's merge for a span leaves its files to follow, as its first copy does.

**Cost.** A removed group's vote moves, and comes back, at each long reboot.

**Tests.** `ASecondGroup.ThatWasRemovedHasThreeVotersAsSoon`, and `NewcomerWithAShorterBase.*`.
