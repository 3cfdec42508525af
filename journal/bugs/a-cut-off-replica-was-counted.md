# `status` counted replicas that could not serve

**Who found it.** Two independent tests of the operator's tools.

**How it showed.** A replica that could not reach its peers, or whose disk hung, was counted towards `survives`, with no warning, and was never replaced. Stopping one more node then stopped the group, and `status` blamed a sensor.

**Cause.** Any replica that had once been verified counted. Nothing timed a sync.

**Fix.** A status lists the peers that the replica has not heard for a second. A replica counts only if it hears both, and is not a learner that is seconds behind. One that hears neither is replaced like a dead one.
A disk that finishes no write for 5 s is shown as failed.

**Tests.** `test_cut_links.py`, and the story `hung-disk-is-shown-as-failed`.

**Cost.** None that we know of.
