# An idle client lost a cluster that had moved

**How it showed.** Three nodes were added and the old ones replaced by them. An idle `serve` or Python reader was then `unavailable` until it was restarted, and a paused `watch` exited 4, `lost`.

**Who found it.** A tester.

**Cause.** A client sought the directory only on the nodes that the cluster file had listed when it started.

**Fix.** It reads the file again as it fetches the catalogue. A read fetches five times before it says `lost`.
Reading the file only after a vain search of all nodes was too late: the one fetch that a failed read made had ended.

**Test.** `test_idle_readers_find_nodes_that_were_added_since`.

**Cost.** A read of that file for each fetch, ten a second at most. With the directory gone too, `lost` comes up to a second later.
