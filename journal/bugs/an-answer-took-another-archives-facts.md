# An answer took another archive's facts

**Who found it.** An independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Two archives had a sensor `event`. The second one's CSV was imported with the first one's ratio, station and trigger. | The first namesake that fitted was taken. | Namesakes that disagree in a ratio are not used. Stations, triggers and rates are used only if they agree. |
| In Python, a read without one channel's quality word came back with that channel good. | Only the reader of CSV had [the fix](a-table-without-a-quality-word-made-its-channel-good.md). | Both now call one function. It asks every namesake, since the first may itself be such a copy. With none, any channel that has no word counts. |
| Two answers that were joined with `cat` got the first one's unit, so 231,000 V became kV. | Only a sensor's first row was looked at. | A row with another unit is refused. |
| Python refused a read of a sensor with the channels `V [kV]` and `V [pu]`. | It took the units for those that an answer adds to one name. | Within one sensor, such headings are whole names. |

**What the fix broke.** An independent test found that a sensor's own COMTRADE export, once imported, hid that sensor, since its ratio of 1:1 differed from none. And two stations cost a ratio on which they agreed.

**Tests.** `test_a_sensors_comtrade_copy_does_not_hide_its_facts`, `test_an_answer_takes_no_facts_from_another_archives_sensor`, `test_a_table_without_a_channels_word_does_not_make_it_good`, `test_channels_that_differ_only_in_their_units_come_back`, `CsvDoubts.JoinedAnswersMustAgreeInTheirUnits`.

**Cost.** Such a table's numbers become `float64`, with no ratio, and the command's report says so. Python gives no warning.
