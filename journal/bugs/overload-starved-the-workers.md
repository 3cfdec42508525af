# Under overload, memory and logs grew without bound

**How it showed.** `long-run.toml` on a machine that could not take it used 80 GB in two minutes. Scaled down, eight times
the usual load on four cores grew the logs by 600 MB a second under a retention of 1 s, and each gateway filled its buffer.

**Cause.** Live threads have real-time priority, and between them took every core. Upkeep then got 0.4% of one, so
nothing expired, and each node's index grew with its log. The gateways' spool writers starved too, so backlogs stayed in
memory. With `FREEZEFRAME_REALTIME=0` everything was level, which is how we knew. A gateway also read past its buffer, with no
limit, for any effect that waited on it.

**Fix.**
- A node rests after each turn if one of its workers waited for a core for half a second, and got under an eighth of
  what the live thread did. The rest is 2 to 32 times the turn: it grows fourfold in each such second, and halves in any other.
  It then takes batches only as fast as it digests them, and gateways push back.
- A gateway's spool threads have its priority. They also share the heaps' locks with it, and we saw it sleep for 0.1 s and more
  while they did not run.
- A gateway reads past its buffer only for an effect older than all that it holds. At twice the buffer, and 32 MB a group, it gives that cause up for lost.

**Tests.** `FullCore.LiveThreadsLeaveTimeForTheirWorkersAndKeepTheirPriority`, `WorkerThreads.ALiveThreadLearnsThatItLeavesItsWorkersNoTime`, `WorkerThreads.AGatewaysSpoolHasItsPriority`,
`Chains.AnEffectThatIsAheadDoesNotFillAnotherGatewaysBuffer` and `Chains.ACauseThatNeverComesDoesNotTakeAWholeBacklogIntoMemory`.

**Cost.** On a full machine, pictures are slower for up to 6 s after the overload.

**What failed.** At first such a node gave up its priority for 5 s, as did any thread that was never asleep. That made overload last.
An ordinary thread beside real-time ones waits some 6 ms for each turn, even with a sixth of the cores idle, and so stays "never asleep".
In one collapse 47 nodes had dropped it, ran for 2% of the time and waited for 89%. With `chaos.toml`'s traffic on 15 groups and ten
slow cores, three groups were paused for 3 s:

| Real-time priority | Reads were back to their full rate |
|---|---|
| Starved nodes drop it | Not in the 9 s that were left |
| Only gateways have it | Never: none was answered |
| All keep it | After 2 s |
| None has it | After 2 s |

Each is one run. So it is the mixture that does harm. We also let every process drop it while it lagged by 200 ms, which was worse
than keeping it at 20 and 25 groups, and would need a second thread to guard a gateway from starving.

**What we did not do.** Raising a node's workers to real-time priority would let a compaction keep a gateway off its core
for whole slices of 100 ms. A slow node makes no record late; a slow gateway does.
