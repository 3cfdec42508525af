# A script gave up a cause that it held itself

**How it showed.** A restarted script had an effect and its cause, of two sensors in one group. It saved the cause, and called the effect `cause_rejected` (seed 641019621, with faults of both kinds).

**Who found it.** The simulator's sweep.

**Cause.** An effect that waits for its own sensor asks about its causes early, so that those which never come run out together. The script had a stream, but could claim its sensors only much later.
Meanwhile the replicas knew of no writer, so the inquiry failed, and that outcome was kept for the effect.

**Fix.** No early inquiry is made about a sensor that the same gateway is still taking on in that group.

**Test.** `DeadScript.LeavesNoEffectRejectedWhoseCauseItsSuccessorHas`. Its first version passed without the fix: a cause that is judged first is found in the draft.

**Cost.** Such an inquiry starts only when its effect's turn comes.
