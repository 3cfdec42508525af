# What an overload still does

The benchmark's checker found each of these, and none is mended. Most runs shared a virtual machine with compilers, and its host took up to a third of the cores' time.

**A backlog with chains needs quick messages.** A sensor's effects wait in turn, and each link takes six messages. Once the cores are full, each takes tens of milliseconds, and the backlog is saved no faster than it came.
`CatchingUp.ABacklogWithChainsShrinksOnAFullMachine` shows that, and is expected to fail. `long-run.toml --groups 15` on ten cores passed 90 s while the host was quiet, and collapsed within a minute in three runs while it was busy.

**A restart on a full machine can outlast the grace.** A process starts and dies at ordinary priority, beneath every live thread. Restarts that were due after 200 ms came after 0.6 to 4 s.
If the gateway was under 1 s behind, or takes over 5 s more, its on-time records are `late`. They are in the late log.

**A gateway's thread can wait for a lock of a starved thread.** One slept for 0.6 s, and lost its stream. In a later sample it was freeing memory that the benchmark's reporting thread had allocated.

**`overload.toml` misses read-backs.** Ranges have the least priority, and took 3 to 4 s, under a retention of 1 s. Those that we traced were refused as `expired` or `unavailable`.
With a retention of 50 s and a smaller burst, none was missed, and no record was lost or wrong.

**A pair can leave a late record with no verdict.** The verdict waits until no earlier entry can be logged, which takes a grace if the other is cut off. If its gateway is killed meanwhile, the successor stands by, finds the key, and drops
the record as a standby may. The checker excuses only the last 200 ms, so drawn scenario 6200 fails.

| Tried or considered | Why not |
|---|---|
| Asking for the oldest read-back first | As many expired. |
| Starting a gateway at real-time priority from its unit | The unit would fail where that is not granted, and the old process's death is slow too. |
| A longer grace while a replica's own machine is full | A gateway's death fills it, with questions about causes. Every such death would stall reads for seconds. |
