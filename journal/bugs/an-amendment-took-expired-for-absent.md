# An amendment took what had expired for absent

**How it showed.** Under a hold that retention had passed, `import --amend` of a file that began within 100 ms of the hold's start added its first row beside the saved record of that time. `--with-late` then showed the file's value.

**Cause.** The search for a row's record begins `max_skew` before the file. When that was `expired`, it began again at the first row, and a range leaves out its start. The search for lifted records had the same flaw: one `expired` ended it, though most of its step lay in the hold.
A file near a hold's end failed the other way. It was refused as `expired`, and only after new sensors had been registered.

**Fix.** `StoredRowFinder` never swallows `expired`. It finds what is kept (the holds, and a horizon by bisection), and searches again in each kept part. At the start of each it takes the picture, which still has the sensor's last record before that.
So it knows just where records may be hidden. A row with no record is left out, and counted, if the corrections and lifts that this sensor has shown could put its record there. A file must be kept from end to end, which is checked before anything is changed.
A search starts from nothing each time. The old one marked rows again on a second pass, so one record could stand for two rows of one time.

| Considered | Why not |
|---|---|
| Begin 1 ns before the first row | It mends the reproduction, but not a corrected or lifted record. |
| Refuse any file within `lateness` and `max_skew` of a hold's ends | A hold is often just the span of the recorder's file, and that is when the file is needed. |
| Refuse the run for a row in doubt | A clock that is 3 ms off would cost the whole file, and binary COMTRADE cannot be trimmed by hand. |

**What is left.** A record may have been lifted out of the hold, by more than any that can still be read. Its row is then added. No read shows that record any more, so nothing is shown twice.

**Tests.** `test_amendments_and_expiry.py`.

**Cost.** One or two pictures of the sensor for each file, and about 60 small reads once a search meets expiry.
