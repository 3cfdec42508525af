# A cause expired as it was saved, and each such cause stalled everything

**How it showed.** One group paused for longer than the retention. Afterwards effects were `cause_rejected` though their
causes were saved, and the oldest waited for seconds at a time while the lag grew.

**Cause.** The effect's gateway asked too late for the cause's writer to remember, so the log was searched, and the horizon
had followed the clocks through the stall. A replica that found the key expired did not say so. The asker then waited until
the writer had read all that had come before the effect, which could be seconds of backlog.

**Fix.** The horizon no longer follows the clocks in a stall. The writer [remembers its verdicts](a-backlog-with-chains-never-drained.md),
so a backlog's causes need no log at all. And a replica now tells of an expired key at once.

**Tests.** `ExpiredCause.ItsEffectDoesNotWaitForItsWritersBacklog`, and `OldCauses.TheirWriterGivesTheirVerdictsAndExactStamps`.

**Cost.** None. An effect whose cause is past retention, and which its writer has forgotten, is still rejected.

**What failed.** The changes at the replica alone left half of the runs failing, since groups still drifted further apart than
a retention of 2 s.
