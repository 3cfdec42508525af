# A removed device made every takeover slow

**Who found it.** An independent test of [the fix that caused it](a-standby-took-over-before-it-heard.md).

**How it showed.** A pair was restarted in an outage, with one device removed from both files. For the rest of the standby's run, reads stalled for 509 ms when the writer stopped, and not for 55.

**Cause.** A sensor that only the spool names counts as unheard until a source takes it on, and none ever did. `gateway` lets go of such sensors by reopening, but it learnt of them from their verdicts, and a standby gives none for records that the writer has stored.

**Fix.** The spool itself says which sensors it names. `gateway` releases those that are retired or no longer its own, and a sensor that is released on purpose is not awaited.

**Not taken.** A time limit. A standby that cannot reach a listed device would then take over at each hiccup, and make the writer's frames of that device late.

**Tests.** `StandbyThatLacksFrames.IsQuickOnceItIsToldThatNoSourceHasTheSensor`. What `gateway` adds shows only in timing, so the finder's script checked that: 55 and 57 ms.

**Cost.** A standby now also reopens once to let go of such a sensor, as a writer does, if its spool empties.
