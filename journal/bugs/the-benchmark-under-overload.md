# The benchmark's own faults in long and overloaded runs

Each was found by running it, and tracing a failure.

**Records with no verdict.** One overloaded run of `chaos.toml` reported 594,975. A gateway reports its verdicts from a thread of ordinary priority, so on a full machine it
can be killed with a second of them untold. A death excuses only the records of its last 200 ms, and for a backlog the checker guessed: four times the last report's. Now the gateway
counts those verdicts in memory that outlives it, and its successor reports the count, which is all that is excused. On two cores, a kill while a backlog drained left 1.1 to 1.7 million
records with no verdict in three runs of twelve. In both that had the count, it covered them. That first run was not kept, so we have not shown that it had this cause.
A gateway that is behind its source also loses what it has not read when it is killed. Its successor reports that span, and the checker still fails the run.

**A kill lasted longer, the longer the run.** A restarted gateway was sent all the run's hops, and sorted them on its own thread. That took 200 ms in a run of ten minutes, and
in an hour's would have passed the grace. It now keeps them in a file, and merges them as it goes (`Fleet.ARestartedGatewayFindsTheHopsThatItKept`, `Feed.SensorsInStepKeepTheirOwnCounts...`). The records are the same.

**Faults came late, and lasted longer.** On a full machine the thread that causes them starved, and waited for each killed process to die. Faults came up to 6.7 s late and in heaps, a pause of 100 ms lasted
over a second, and the checker placed each at its planned time. That thread now has real-time priority and waits for no death. In two such runs no fault was more than 0.24 s late. A late fault also
used to excuse records, so the check is stricter.
