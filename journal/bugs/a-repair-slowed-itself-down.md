# A repair slowed itself down

**How it showed.** On an overloaded machine a damaged block took up to two minutes to repair.

**Who found it.** The audit.

**Cause.** By a reading of the code, as the runs were not kept. A peer that does not answer within a second is taken to lack the file. Its base is then taken, which lists the same damaged file, and each such round doubled the pause
before the file was asked for again, up to a minute.

**Fix.** Only the copy of a base backs off. The file is asked for every second. And a block that no peer has is [written again](a-repair-gave-up-what-no-peer-had.md), with no whole base.

**Test.** `Damage.IsRepairedSoonAfterABusyPeerSendsTheFile`.

**Cost.** If a peer's copy is damaged too, it is downloaded again every second.
