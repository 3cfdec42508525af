# A sorted log was stored an hour or a day off

**How it showed.** Each of these exited 0:

| File | Stored | Cause |
|---|---|---|
| A log of several sensors, through the hour that repeats | A row in the wrong pass | Each sensor was settled alone, by its nearest row. |
| Times of day under `Time [Europe/Berlin]`, on the day of a change | An hour late | Only `--tz` was asked whether `--start` is a midnight. |
| Times of day with a quiet night of 12 hours or more | On the first day | Only a step of over 12 hours was taken for a midnight. |
| A sorted log of two sensors that passes midnight | On the first day | No one sensor's rows bore the midnight out, so the file's order was set aside. |
| Times of day, or `now`, in a table given to `import_table` | On the day of the import | They were read as the instants of a read are. |
| `log_date` of `20210510` beside times of day | On one day | A numbered date was sought only under four headings. |
| `Time (mm:ss)` | Sixty times too far apart | The heading was not read. |

**Who found it.** A tester.

**Fix.** Where sensors take turns, the order of the whole file settles the hour; if it is not sorted, a sensor's guess that goes against it is refused.
The heading's zone is asked first, and a start that is no midnight there is refused under one, or if it is a midnight in UTC. Any other is noted. Times of day that are over an hour out of order are refused, and so are the last four.

**Tests.** `CsvDays.*`, one of which draws 3,000 sorted logs, and `test_a_time_with_no_date_is_not_taken_for_todays`. An older test expected one day for a file that could as well be a sorted log of two. It now expects a refusal.

**Cost.** A shuffled file of one day with no dates must be sorted first.

**No sign is left** of a night after which the times go on rising, such as 08:00 on one day and 09:00 on the next.
