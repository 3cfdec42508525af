# The wait for a new writer ended in the middle of its term

**Who found it.** CI: `test_first_records[all-paused]` failed about one run in 120. An independent test of outages found the other cases.

**How it showed.** A script gave a sensor's first record while the group was out, and the group had another writer. The record was `late` (P10). It always was after an outage under 250 ms, from a writer over 40 ms away, or if two nodes had just fallen silent.

**Cause.** With ten busy loops on two cores, twelve clusters of twelve failed within a few outages. We traced the replicas of each. In all twelve the writer's poll had come within the 40 ms of D11, and mostly its Open too. But the wait ended by the clock, before the term had taken its reports. The other writer's batches were then stored, and became the floor.

**Fix.** A replica that has heard a writer ask for a stream stores nothing that would raise the floor until that stream is open. Just after an outage, a poll counts too, for one long round trip. A replica that was paused for under 250 ms listens for a tenth of the pause.

Each wait ends: after 100 ms of the writer's silence, at its disconnect, or at the next commit. Just after an outage it may last three commits.

**Cost.** Batches that come while a stream opens are synced after the term, and not during it. Pictures wait for the new stream's first batch in any case. A writer that dies or goes deaf as it asks can hold the group for 100 or 250 ms. A pause of 20 to 250 ms costs a tenth more. Each batch pays a look at a map that is nearly always empty.

**Tests.** `BesideAnotherWriter.*`, and `ScriptsThatKeepComing.DoNotKeepAnotherWritersRecordWaiting` for the end of the wait. The rule only delays a batch, as the network may, so the models cover it as they are.

**Wrong guesses.** Four times the timer had passed 200 runs, but any timer loses to a slow enough disk. A third of a short pause was too long for `OneOfAPair.StopsMakingWayOnceTheMoveHasEnded`.

**What no rule can do.** A group cannot wait for a writer that no replica has heard.
