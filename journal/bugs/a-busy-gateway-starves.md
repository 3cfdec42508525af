# A busy gateway gave up its priority, and starved

**How it showed.** In `scenarios/overload.toml` on four cores, 10 to 39 million on-time records were rejected in four runs
of six. Each time a gateway had gone 0.5 to 1.4 s between turns, nearly all of it on the run queue, and its streams were
closed for its silence.

**Cause.** A gateway over 90% busy kept its real-time priority only if it had waited for a core in the last second. With
that priority it seldom waits, so it let go. The nodes then took every core, and a thread that does not run cannot take
the priority back.

**Fix.** A gateway keeps the priority however busy it is, and yields to its equals after each turn. Whether the machine is
full now says nothing of the next 100 ms, so no measurement of it decides any more.

**Test.** `Scheduling.AThreadThatMustBeHeardKeepsItsPriorityHoweverBusy`.

**Cost.** A saturated gateway denies its core to ordinary threads, but for the share that the kernel keeps for them.
