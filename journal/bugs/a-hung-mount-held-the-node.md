# A mount that hung kept a node from stopping

**Found by** a review of the stated limits against the promises.

**How it showed.** SIGTERM did not end the node.

**Cause.** Its worker threads made the calls, and are joined.

**Fix.** Each call runs on a thread of its own, which is left behind after 20 s. Further calls then fail at once for 5 s.

**Other ways, wrong turns, and what is left.** The 5 s of S3 would take a slow sync for an outage.

**Test.** `test_hung_mount.py`.

**Cost.** A thread, and a copy of the bytes, for each call to a folder.
