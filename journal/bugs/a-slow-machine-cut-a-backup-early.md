# A slow machine cut a backup early

**How it showed.** `backup` ran on a node's machine whose clock was an hour behind. It exited 0 with none of the 5,000 records saved since the gateway started.

**Who found it.** A tester.

**Cause.** "The present" was the lower middle of this machine's clock and the replicas', so one machine had two votes of four. An idle side stream's old seal was then enough.

**Fix.** This machine only breaks a tie, and the cut is never before what was stable at the start.

**Test.** `test_a_slow_machine_that_runs_a_node_too_backs_up_the_present`.

**Cost.** None.
