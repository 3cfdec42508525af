# A backlog with causal chains never drained

**How it showed.** After a storage outage of seconds, reads could be refused for as long as input went on. With the traffic
of `long-run.toml` on 12 groups and eight cores, an outage of 8 s stalled reads for 28 s, and 34 effects were rejected.

**Cause.** A link's cost grew with the backlog. Groups replayed 8 MB past their waiting effects, and so drifted apart. A
writer had forgotten a verdict after 14 ms, so three replicas searched their logs for it. Meanwhile the sensor's later records
joined its line, among them the next causes. A group that was ahead also made others read their whole backlogs into lines.

**Fix.**
- A writer that is asked about causes remembers the verdict and stamp of each acked record (`acked_verdicts.h`).
- A backlog is read only 256 kB past its waiting effects. That grows to 8 MB while the oldest is stuck.
  It is also read only 0.35 s past them, and hardly at all for others while its own lines wait for look-ups.
- A writer reads on past its limits only for an effect no younger than its own oldest. The order is by base time, which
  travels with the question, so it is the same for everyone and the oldest of all is always served.
- A writer whose acks are slow but coming no longer says that it is stalled, and a line is searched by halves.

The same outage now stalls reads for 15 s, about what it does with no chains. No effect is rejected to get out.

**Tests.** `tests/unit/gateway/chains_test.cpp`.

**Cost.** With chains, a gateway takes about a tenth more CPU and up to 64 MB more. A question has one more field; without
it, a writer reads on as before.

**What failed.** With a limit in bytes alone, a gateway that was killed in a backlog had saved 1.5 s of records above its seal.
Its successor looked each up, took 150 MB into lines meanwhile, and held everyone for 6 s, so `long-run.toml` still collapsed.
Ordering effects by their ages deadlocks after a restart from the spool, since no two gateways agree on
them. A fixed limit of 256 kB is worse under chaos: one slow cause then sends a whole group's records through its backlog.

## On a full machine

**How it showed.** `chaos.toml` on 30 groups and ten slow cores saved 3 of its 12 M records a second, with the cores full, and answered no read.

**Cause.** Being behind cost more messages than keeping up: 100,000 a second against 70,000. A backlog went in batches as small as the present's, and
repeated questions about causes were nearly half of all messages. Each message then took tens of milliseconds, and a group was read only 0.1 s past an
effect. So once a chain took longer than that, the backlog grew.

**Fix.** A stream that is behind waits for each batch's ack before it cuts the next, for up to a 32nd of its backlog and 32 ms. An effect's questions are
a 64th of its wait apart, up to 32 ms. A backlog is always read 0.35 s past an effect, which used to be the most.

**Tests.** `tests/unit/gateway/catching_up_test.cpp`.

**Cost.** After an outage of seconds, a lost question or a paused replica costs an effect up to 48 ms and not 4.

**What failed.** Resting whether or not a batch was on its way slowed a gateway with a small buffer on an idle machine.
