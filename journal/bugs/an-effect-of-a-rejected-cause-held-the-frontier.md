# An effect of a rejected cause held the frontier for good

**Who found it.** The promise check, and the audit with a tier that fails, once each.

**How it showed.** A Python writer's timed effect named another writer's record by a token from before its verdict. That record was rejected. The effect got no verdict, and its group's frontier stayed 1 µs short of its time until the script ended.

**Cause.** Not known. In one case `status` said that the sensor waited for a cause, and in the other that the script had a backlog. Reading the questions and answers about causes showed no mistake. It is not known whether 0.7.0 does the same, but tokens and backlogs have both changed since.

**Fix.** **Not fixed.**

**Tests.** None that shows it every time. `test_every_promise_holds_with_a_tier_that_fails` did once.

**Cost.** None.
