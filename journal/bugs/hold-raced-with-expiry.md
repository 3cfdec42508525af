# A confirmed hold raced with expiry

**How it showed.** With no fault, one in ten holds near the horizon was confirmed and then missing from some replica, and a few from all.

**Cause.** `hold add` read the hold's start from one replica. Another might have passed it, and a step already under way went on with the old holds.

**Fix.** Each replica says which settings are in force once such steps have ended, and what it lacks of their holds. The command waits for all that answer, and at least a majority.
If any lacks the start, it drops the hold and exits 4 (E3).

**Tests.** `test_a_hold_that_races_with_expiry_is_kept_or_refused`, and `NewSettingsAreInForceOnlyOnceAnEarlierStepHasEnded`.

**Cost.** One more round of statuses, and half a second if a replica is away.

**Wrong guess.** Confirming whatever a majority keeps, and mending the third, can leave each replica lacking another hold. Then no base is better than the others.
