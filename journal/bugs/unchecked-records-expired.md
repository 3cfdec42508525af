# Records expired before their trigger had checked them

**Found by** the promise audit, which had been made to excuse it, and an independent test of triggers.

**How it showed.** There were three ways. The directory or a watched group was out for longer than the retention. A slow class delayed the check by 10 s, so a hold of 15 s was listed under a retention of 20 s though it had expired. Or the retention was set beneath `--before`, with no word.

**Cause.** The retention knew nothing of triggers, and only `trigger add` compared the two.

**Fix.** Each trigger's progress is in the directory's log, and the groups' settings keep all that lies past it; see [the decision](../holding-the-retention-for-triggers.md). The rules between settings are checked on every change, in `settings_fit.cpp`. That also stops a gateway from raising the lateness so far that two classes share no instant.

**Tests.** The tests of an outage, a slow class and a full disk in `test_triggers_miss_nothing.py`; `TriggerLog`; `Classes.NoGatewayMakesOneTrailAnotherByTheRetention`; `model/trigger.pml`; the audit with `--triggers`, which has lost both excuses.

**Cost.** Disks fill while a trigger is held up. Progress costs an entry and a term twice in each retention. `Trigger`, `Settings` and `NoteFirings` have trailing fields.
