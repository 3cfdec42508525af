# Dropped datasets used up a node for ever

**Who found it.** An independent test of the core.

**How it showed.** After 5,461 archives of three groups had been made and dropped, every new dataset stayed `forming`, through restarts too.

**Cause.** A node keeps a mark of each dropped group, and those counted towards its limit of 16,384 replicas.

**Fix.** They no longer count.

**Test.** `ANode.TakesAReplicaHoweverManyItHasDropped`.

**Cost.** Each mark still takes a little memory and a file, now with no bound.
