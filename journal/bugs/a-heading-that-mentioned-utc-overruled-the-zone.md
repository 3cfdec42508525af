# A heading that mentioned UTC overruled the given zone

**Who found it.** An independent test of the clients.

**How it showed.** Rows under `Time [Etc/GMT+5]`, `time_UTC_+2` or a Windows name such as `(UTC-05:00) Eastern Time` were 1 to 10 h off. Nothing was announced, and a right `--tz` was ignored.

**Cause.** Whatever followed "utc" or "gmt" without a sign was overlooked, and an offset was taken to hold all year. Even `outcome_time` counted as UTC.

**Fix.** Such a heading settles nothing, and needs `--tz`, if it has an offset in another form, a region or a season, or a place's name after its offset.

**What the fix broke.** An independent test found that `PMU-1 Time (UTC)`, `Central PDC time (UTC)` and `Time (UTC-05:00) of sample` were in doubt too. The patterns are now narrower.

**Not taken.** Reading `Etc/GMT+5` by its definition, as 5 h behind. People often mean the opposite.

**Test.** `CsvDoubts.AHeadingThatOnlyMentionsUtcSettlesNoZone`.

**Cost.** Some headings that were read rightly now need `--tz`.
