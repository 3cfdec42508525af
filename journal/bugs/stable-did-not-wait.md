# `stable` did not wait for a new group

**How it showed.** A system test failed now and then: `dataset set --retention` on a new, empty cluster asked for `--yes`, in 28 runs of 40.
`digest stable --wait 5s` was refused at once, as `unstable`.

**Who found it.** A developer, running the tests beside another change.

**Cause.** `stable` asked once for the frontier, and a group has none before its first seal. That used to come before any client could ask,
and now comes some tens of milliseconds after the cluster is up. Which change delayed it was not traced.

**Fix.** For a live dataset it asks again, up to the read's wait.

**Test.** `test_new_cluster.py`.

**Cost.** A live group that never seals is refused after the wait, and not at once.
