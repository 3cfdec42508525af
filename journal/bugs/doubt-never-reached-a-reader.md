# Doubt about a scale never reached a reader

**How it showed.** A device changed its scale with no sign. The gateway later logged the span, and showed it in `status` until it stopped. Whoever exported that span a week later was told nothing.

| Where to keep the span | Outcome |
|---|---|
| A flag on the records | They are final by the time that the doubt arises. |
| A new field of the catalogue | Designed first. A directory of 0.6.0 would drop it in silence during an upgrade, and a long-lived reader would need a round trip for each read to learn of it. |
| A tag of the sensor | Chosen. Every directory stores it, `sensors` and `audit` show it, backups keep it, and each answer already tells a reader that labels have changed. |

The gateway keeps a span in its spool until the catalogue has it, by the PMU's description, since the sensor may not exist yet. It carries the tag over when it registers the sensor again.
The same way marks a sensor that was read by a CFG-2 whose CFG-3 proves to give other values, which is what 0.6.0 did by default.

A picture's notice goes by the stamp of the record that it shows. By the instant alone, a sensor that was given up for its wrong scale would have shown its last wrong value for ever, with no notice.

**Cost.** Each read looks at every sensor's tags. A gateway of 0.6.0 drops the tag when it registers the sensor. A tag holds 16 spans, so the earliest are then joined, and sound values between them are doubted too.

**Tests.** `tests/system/test_values_in_doubt.py`, `test_unscaled_values_stay_apart_and_are_in_doubt`, `DoubtTag.*` and the fuzzer `doubt_tag`.
