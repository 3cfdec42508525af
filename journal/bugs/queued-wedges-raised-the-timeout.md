# One replica's queued Wedges stalled its group for seconds

**How it showed.** The simulator's sweep, with faults on one node only: the frontier stood for over half a second, while two sound replicas did nothing.

**Cause.** The third could not send, or kept restarting, and tried term after term. Its Wedges arrived together. Each promise doubled the
time for which its peers wait for a commit, so eight took that from 10 ms to over a second, and then the proposer was gone.

**Fix.** The timeout doubles only if the last promise had lasted half of it. So it is never much more than time that has really passed.

**Test.** The story `queued-wedges-are-one-failure`.

**Cost.** Two proposers that collide at once get their random delay one round later.

**Considered.** Counting only a replica's own failed terms is simpler, but with slow disks each of the three would have to learn the timeout in turn.
