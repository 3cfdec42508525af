# The wait for writers kept a group out for good

**How it showed.** One seed in 2,000 on 0a95d5dc (1885): one node stopped, and the frontier never moved again. A second reader ran the seeds. The same seed passed on main, where it played another run.

**Cause.** Two faults that had hidden each other.

1. The fetcher always fills its earliest gap. If only the stopped node had shown that batch, it asked for it for ever, and never for the batch of another stream that the next epoch needed. In 0.6.0 the writer's resend filled both gaps.
2. D11 makes the writers' batches wait until 40 ms after an outage. An outage lasts until an epoch is in force, and that epoch needed one of those batches.

**Fix.** A gap that only an evicted replica has shown comes last. A batch that a peer holds never waits, since a fetch would bring it in any case. Either alone passes the seed.

**Test.** The story `outage-ends-though-writers-must-wait` fails on every seed without them.

**Lesson.** A seed that fails on one commit and passes on the next has not been fixed. Replay it where it failed.
