# Under overload, memory and logs grew without bound

**How it showed.** `long-run.toml` on a machine that could not take it used 80 GB in two minutes. Scaled down, eight times
the usual load on four cores grew the logs by 600 MB a second under a retention of 1 s, and each gateway filled its buffer.

**Cause.** Live threads have real-time priority, and between them took every core. Upkeep then got 0.4% of one, so
nothing expired, and each node's index grew with its log. The gateways' spool writers starved too, so backlogs stayed in
memory. With `FREEZEFRAME_REALTIME=0` everything was level, which is how we knew. A gateway also read past its buffer, with no
limit, for any effect that waited on it.

**Fix.**
- A node gives up its priority for 5 s if one of its workers waited for a core for half a second, and got under an eighth of
  what the live thread did. It then takes batches only as fast as it digests them, and gateways push back.
- A gateway's spool threads have its priority. They also share the heaps' locks with it, and we saw it sleep for 0.1 s and more
  while they did not run.
- A gateway reads past its buffer only for an effect older than all that it holds. At twice the buffer, and 32 MB a group, it gives that cause up for lost.

**Tests.** `WorkerThreads.ALiveThreadLearnsThatItLeavesItsWorkersNoTime`, `WorkerThreads.AGatewaysSpoolHasItsPriority`,
`Chains.AnEffectThatIsAheadDoesNotFillAnotherGatewaysBuffer` and `Chains.ACauseThatNeverComesDoesNotTakeAWholeBacklogIntoMemory`.

**Cost.** On a full machine, pictures are slower for up to 5 s after the overload.

**What we did not do.** Raising a node's workers to real-time priority would let a compaction keep a gateway off its core
for whole slices of 100 ms. A slow node makes no record late; a slow gateway does.
