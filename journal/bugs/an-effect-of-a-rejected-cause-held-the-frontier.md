# An effect of a rejected cause held the frontier for good

**Who found it.** The promise check, and the audit with a tier that fails, once each.

**How it showed.** A Python writer's timed effect named another writer's record by a token from before its verdict. That record was rejected. The effect got no verdict, and its group's frontier stayed 1 µs short of its time until the script ended.

**Cause.** It came with [the fix that gave tokens a content](an-effect-of-a-conflict-was-saved.md), so no release has it. A writer that had only the verdict of a rejected record left answered "rejected, content unknown".
The asker kept that outcome, but would not use one of unknown content for a token from `append`. So it asked again, and got the same answer, for as long as the cause's writer kept its stream.

It takes no fault. The question need only come over 12 ms plus the lateness after the cause's ack, to a writer that has been asked before. Faults and a busy machine supplied that delay.

**Why the simulator missed it.** Its tokens had no content. Now half of them do, and 4 of the first 1,000 seeds then failed.
That also showed a pair's writer holding pictures for 300 ms, for an untimed cause that never came. In the effect's own group that wait is mostly in vain, since the standby hands a record over only once the frontier has passed it. That is still open, so those causes' tokens have no content in the simulator.

**Wrong guesses.** We suspected the backlog in runs, and the wait for names, since `status` had once spoken of a backlog. It says that of any gateway whose seal is behind.

**Fix.** The outcome of a rejection has no content.

**Tests.** `ReusedKey.TheEffectsOfARejectedRecordAreRejected`, `test_rejected_causes.py`, and the planted bug `rejection-needs-a-content`.

**Cost.** None.
