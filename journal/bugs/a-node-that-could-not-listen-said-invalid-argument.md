# A node that could not listen said "Invalid argument"

**Who found it.** The system tests, before any release had it.

**Cause.** A loop now starts its thread when it is made, so that a limit on tasks can be reported. A node that cannot listen stops its loop and then runs it, and both joined that thread.

**Fix.** It is joined once.

**Test.** `test_a_node_will_not_listen_beyond_loopback_unprotected`.
