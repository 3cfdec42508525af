# Missing replicas looked healthy

**How it showed.** A group's three nodes started on unmounted folders. Every `/healthz` was 200 and the group had no series,
so no alert could fire. A wiped node was 200 and `member` while it had a third of its archives.

**Cause.** A node reported only the replicas that it had, and nothing told it which it should have. `status` passed over an
absent replica of a group that was otherwise well.

**Fix.** The directory's writer sends each node its list every 2 s. A replica that is on it and has no config, or another
life's, makes `/healthz` 503 and `replica_missing` 1. Two of those page as `GroupDown`. A node that started empty is unwell
until it has the list, and `status` warns of each node that lacks copies.

**Test.** `test_missing_replicas.py`, and `alerts_test.yml`.

**Cost.** One more message to each node every 2 s. The writer now keeps a connection to the spares too.

**What failed.** Giving a missing replica a `replica_state` of zeros would have paged for each archive that one node lacks,
since sound archives have no series.
