# A node that was cut off deposed the directory's writer

**How it showed.** While the link of one of the directory's nodes flapped, no dead replica anywhere was replaced. And a node that returned from a cut of 10 s lost its places for good.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** A replica that heard no writer asked for the slot, and got it as soon as its link was back. Each new writer counted silences from nothing, and knew of no vacancy.

**Fix.** A replica that hears no majority does not ask, and listens for a writer again afterwards. A broken connection counts only if the writer was heard just before. A new writer takes a node's silence from that node's two peers. The writer tells a group's replicas of a vacancy, and they tell the next.

**Not taken.** The vacancy in the catalogue. That is a change of a stored format, for something whose loss costs only a copy.

**Cost.** After a loss of its majority the directory has a writer half a second later. A vacancy is forgotten if all the group's replicas restart while the writer changes, or if there is no writer for a minute.

**Tests.** `ASecondGroup.KeepsItsDirectorysWriterWhileAnotherLinkFlaps`, `HasThreeVotersThoughTheWriterKeepsChanging` and `TakesANodeBackUnderTheNextWriter`.

**What the fix broke.** An independent test let a node take its place back, replaced it by hand with the same spare, and changed the writer. The replicas still told of the vacancy, so the replacement was undone. A replica now forgets a vacancy once the stand-in has left its roster, or it has left itself. `StaysWhereAnOperatorPutsItOnceAVacancyHasEnded` has the case, but passed without the second rule, which only the run on real processes showed to be needed.
