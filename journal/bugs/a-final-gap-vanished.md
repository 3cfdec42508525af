# A final gap vanished after later outages

**Who found it.** An independent test of the core.

**How it showed.** `gaps` listed an outage of a sensor with no rate. After two more kills of its writer, the same read listed nothing, and exited 0.

**Cause.** Silences live in the group's config, whose list was cut to 16 KB from its old end with no trace. Each entry named all its sensors, so 2,100 sensors left room for one. A silence that had not ended could be cut too.

**Fix.** What leaves that list goes to a second one, which names each set of sensors once and takes 20 bytes a silence. One that has not ended never leaves. Past 128 KB the oldest go, those under a hold last, and the config keeps the spans that they covered. `gaps` refuses those spans as `expired`. An export goes on and says so, since the records themselves are sound.

Keeping silences in the history would need no bound, but they would have to pass through rewriting, repair, backups and the tier. The config already passes through all of those.

**What the fix broke.** An independent test found that a held gap was refused if its sensor had moved, since only one of its groups keeps the picture at the silence's end. Such a silence is read as before.

**Tests.** `test_a_gap_outlasts_later_outages`, which failed before, and `Absences.*`. `test_a_silence_is_confirmed_after_later_ones` used to require that the silence was forgotten.

**Cost.** A config, which every term writes, can grow by 128 KB and four lists of its sensors. A term that a node of 0.7.0 proposes drops the second list. What 0.7.0 has already forgotten is not known to be missing.
