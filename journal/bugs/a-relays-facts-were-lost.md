# A relay's facts were lost or misapplied

**How it showed.** Through `--amend`, a sensor's second COMTRADE file was exported with its trigger at the start. A second file's
skew of 250 µs was exported as 0. With no rate, a time column from -2000 put the first sample 2 ms early. None had a note.

**Cause.** An amendment registered only a new sensor's first file. Channels were matched without their skew. The time column was
added to the first sample's time as it stood.

**Fix.** Each amended file's facts are registered, with the time of the amendment. An export uses them only at a later revision,
and if it has late rows of that span, so no earlier export changes. Another skew or normal state is refused, like another ratio.
The column's first stamp is subtracted, with a note.

**Tests.** `test_an_amendments_trigger_changes_no_earlier_export`, and those of triggers, skews and first samples in `test_misread_files.py`.

**Cost.** `RecordingFacts` has a trailing field. A file with another skew needs a sensor of its own.
