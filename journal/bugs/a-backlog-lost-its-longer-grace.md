# A backlog lost its longer grace

**How it showed.** A reading of the code found it, in a search for the millions of on-time records that `long-run.toml` rejects when it is overloaded. On real processes, a gateway that was 3.5 s behind fell silent for 1.7 s,
while two of its replicas paused for half a second. About 10,000 on-time records were `late` in each of three runs.

**Cause.** A stream that is far behind [gets longer than its grace](a-slow-restart-made-a-backlog-late.md). Each replica worked that out from the last batch that it heard, and kept it with its count of the silence.
An outage starts that count again, and so erased it. A replica that had fetched the last batch from a peer, or had restarted, never had it. One such replica was enough, since its peers back a proposer by the bare silence.

**Fix.** It is kept apart (`group/grace_extensions.h`), until a later batch replaces it. A Hello tells it, and a replica that did not hear that batch takes a peer's word. The same three runs rejected none.

**Tests.** `CatchingUp.AnOutageOfItsGroupTakesNoneOfThatTimeAway` and `NorDoesAReplicaThatMissedItsLastBatches`. `AReplicaThatWasPausedGivesAGatewayThatKeptUpNoLonger` guards the other side.

**Cost.** A Hello has one more field, which earlier releases skip; while one of those is in a group it may close the stream as before. A gateway that dies far behind holds reads for up to 5 s past its grace after an outage too.
If all three replicas restart, nobody knows of the backlog.

**Considered.**

| Option | Why not |
|---|---|
| A peer's report vetoes the closing | The replica that does not know would start a term every 30 ms. |
| Every replica takes the longest that any tells | One that was paused reads old batches from its queue, and would take a prompt gateway for one that is seconds behind. |
