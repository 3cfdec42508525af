# Waiting for a missing cause took the cores that recovery needed

**How it showed.** With chains, a dead or deaf gateway stalled reads for 0.7 to 2 s, where its grace is 0.5 s. And a backlog
on a machine 60% busy shrank by only 0.2 s a second.

**Cause.** The streams were closed in time. But while a replica awaited any cause, it asked for the next seal in every turn, so
every writer of the group sent a batch each 0.4 ms. Live threads then took all the cores, and the queued pictures got none.
And an answer that was slow for want of cores was taken for a writer's silence after 20 ms, which started searches of three logs.

**Fix.** A replica moves that demand on only every 3 ms. A writer's silence counts from when it was last asked, and an effect
that has waited long gives it a quarter of that time, up to 250 ms. The backlog then shrank by 0.7 s a second.

**Tests.** `Chains.AMissingCauseDoesNotDriveTheOtherWritersOfItsGroup`, and `Chains.AWriterThatIsSlowToAnswerAfterAnOutageIsNotDoubted`.

**Cost.** A cause that is found in the log may be told up to 3 ms later.

**What remains.** The frontier moves on 10 to 60 ms after the grace, and new reads are prompt from then on. But the fifty
pictures that queued meanwhile are built two at a time, each from the log, and with untidy traffic the oldest waits 0.1 to 0.5 s more.
