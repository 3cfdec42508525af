# What an overload still does

The benchmark's checker found each of these, and only the missed read-backs are mended. Most runs shared a virtual machine with compilers, and its host took up to a third of the cores' time.

**A backlog with chains needs quick messages.** A sensor's effects wait in turn, and each link takes six messages. Once the cores are full, each takes tens of milliseconds, and the backlog is saved no faster than it came.
`CatchingUp.ABacklogWithChainsShrinksOnAFullMachine` shows that, and is expected to fail. `long-run.toml --groups 15` on ten cores passed 90 s while the host was quiet, and collapsed within a minute in three runs while it was busy.
That test's sensors each wait for two links in every 400 ms, and a link is at least four messages of 50 ms. So no pacing can gain, and a link of fewer messages would be a new protocol.

**A restart on a full machine can outlast the grace.** A process starts and dies at ordinary priority, beneath every live thread. Restarts that were due after 200 ms came after 0.6 to 4 s.
If the gateway was under 1 s behind, or takes over 5 s more, its on-time records are `late`. They are in the late log. That is now on the limits page: until the gateway is back, its replicas hear what they would of a dead one, which may stall reads only for its grace. `CatchingUp.AGatewayThatIsSlowerToRestartThanItsGraceLosesNoRecord` shows both halves.
On nine slow cores, with [the longer grace mended](a-backlog-lost-its-longer-grace.md), two runs of `long-run.toml --groups 15` rejected 0 and 8,678 on-time records, where 0.5.0 rejected 0.9 and 4.5 million. Reads stalled for 38 to 49 s in all four.

**An effect that waits when its gateway's outage begins is late, and so is its line.** That [can fail a system test](a-slow-cause-before-a-cut.md), and it also strikes a gateway that is killed while its chains are a second behind.

**No regression was found in 0.5.0.** Drawn scenarios 421016 and 421038 had seemed to stall more often than on 0.4.0. In turn on the same cores, 0.4.0 failed 9 of 10 runs and 0.5.0 failed 9 of 10; the host took up to half of the cores' time, which could hide a small difference.
A dead gateway with chains made on-time records late in 3 of 5 runs of 0.4.0.

**`overload.toml` misses read-backs.** Ranges have the least priority, and took 3 to 4 s, under a retention of 1 s. Those that we traced were refused as `expired` or `unavailable`.
With a retention of 50 s and a smaller burst, none was missed, and no record was lost or wrong. [The checker now holds those records](../catching-up.md#missed-read-backs).

**A pair can leave a late record with no verdict.** The verdict waits until no earlier entry can be logged, which takes a grace if the other is cut off. If its gateway is killed meanwhile, the successor stands by, finds the key, and drops
the record as a standby may. The checker excuses only the last 200 ms, so drawn scenario 6200 fails.

| Tried or considered | Why not |
|---|---|
| Reading a backlog 2 or 4 MB past its effects, and not 256 kB | In simulated time it gained up to 0.4 s more a second. On real cores it gained less than before: a record that waits in a line costs more. |
| A batch with a cause does not wait for the last one's ack | It gained 0.05 s a second in simulated time, for up to 85% more batches, and nothing that showed on real cores. |
| Rejecting effects to catch up | It turns a stall into records that are missing from pictures, though their causes are saved. |
| Asking for the oldest read-back first | As many expired. |
| Starting a gateway at real-time priority from its unit | The unit would fail where that is not granted, and the old process's death is slow too. |
| A longer grace while a replica's own machine is full | A gateway's death fills it, with questions about causes. Every such death would stall reads for seconds. |
