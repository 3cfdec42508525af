# A stalled disk and reads

**How it showed.** With one replica's files of history stalled, a third of reads with `--wait 1s` still waited after 20 s.

**Cause.** The replica answered `working` to each repeat. That counted as a full promise, so no other was asked, and as progress, so the read never gave up.

**Fix.** After 0.5 s of that another replica is asked, on the fast path too. `--replica` and `verify` have no other, and a summary of a year may rightly take minutes,
so a plain time limit would not do. `working` now carries a count that rises only when every query that has started at that replica has read a file since
the last time. If it stands for 10 s, the replica counts as silent, and the refusal says that its disk has stalled.

**Tests.** `test_one_stalled_disk_hangs_no_read`; `AReplicaWhoseDiskHasStalledIsJoinedByAnother`, `ALongReadIsGivenUpOnlyIfItGetsNowhere` and `Progress`.

**Cost.** A page that takes over 0.5 s is worked out by two replicas, and after a second by three. `ReadReply` has a trailing field; a node without it is believed.

**Not taken.** A count of all files read at the replica: other readers' queries would keep it rising while ours was stuck.
