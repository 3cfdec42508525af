# A heading that mentioned UTC overruled the given zone

**Who found it.** An independent test of the clients.

**How it showed.** Rows under `Time [Etc/GMT+5]`, `time_UTC_+2` or a Windows name such as `(UTC-05:00) Eastern Time` were 1 to 10 h off. Nothing was announced, and a right `--tz` was ignored.

**Cause.** Whatever followed "utc" or "gmt" without a sign was overlooked, and an offset was taken to hold all year. Even `outcome_time` counted as UTC.

**Fix.** Such a heading settles nothing, and needs `--tz`, if it has an offset in another form, a region or a season, or words after its offset other than those of a time's format.

**Not taken.** Reading `Etc/GMT+5` by its definition, as 5 h behind. People often mean the opposite.

**Test.** `CsvDoubts.AHeadingThatOnlyMentionsUtcSettlesNoZone`.

**Cost.** Some headings that were read rightly now need `--tz`.
