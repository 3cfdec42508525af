# A cause was queued behind its own effect

**How it showed.** In about one simulated run in 10,000, an effect was `cause_rejected` though its cause, the sensor's previous
record, came in time and was saved. With no cause named, the overtaken record was `out_of_order`.

**Cause.** An overtaken record passed those of higher number in its line, but stopped at the first of another session or with
an automatic key. Its effect then waited for it and it for its effect, and the gateway broke that cycle.

**Fix.** It goes before the first record of its session with a higher number, whatever lies between.

**Tests.** `Causes.OneThatIsOvertakenPassesItsEffectThoughAnotherSessionCameBetween`, `SessionsInOneLine.AnOvertakenRecordIsSavedInItsPlace`.

**Cost.** A record whose key is below its line's greatest looks back to the last of its own session, at 1,024 records at most.
