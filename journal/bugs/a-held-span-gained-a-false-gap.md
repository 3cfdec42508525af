# A held span gained a false gap

**How it showed.** A script was killed a second after the end of a span, which was then held and exported. Once the rest had expired, `gaps` listed the time from the span's last record to its end, and the sound bundle failed `verify`.

**Cause.** A silence is stored from the stream's last seal, and a gap begins at the sensor's last record within it. That comes from the picture at the silence's end, which may lie past the hold.
When it had expired, the reader took the picture at the span's end.

| Option | Against |
|---|---|
| Keep `lateness` and `max_skew` more after each hold | A seal can trail by any amount, so no margin is enough |
| Store each sensor's last stamp in the config | Those who close a stream see only counts and seals |
| Refuse as `expired` | A held span could no longer be exported |
| Use only the last record that the group already reports | It is right only until the gateway returns |

**Fix.** For a silence that goes on, the reader uses the last record that the group reports. For one that has ended, a replica keeps the one instant at its end, for as long as a hold ends within it.
That instant is not among the holds that a replica must have, since an earlier release may have deleted it.

**Tests.** `test_held_silences.py`.

**Cost.** One block with one picture, for each silence that outlasts a hold.

**Holds that 0.6.0 kept.** If that release had already expired the end of such a silence, the true answer is gone. A sensor whose last record is the last one held leaves the same bytes as one that went on for a second more.
The base's counts of expired keys looked like a way to tell, but they leave out automatic keys, and give no times. Guessing from how far the records ran ahead of the seal would swap a false gap for a hidden one.
So `gaps` refuses that span as `expired`, and a bundle verifies with those gaps not confirmed. The first case now ends in that refusal. `test_lost_silences.py` checks it on a cluster that 0.6.0 wrote.
