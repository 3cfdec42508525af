# A guess about a file was for ever, or unseen

**How it showed.** `--amend` read a relay's local times as UTC, and said so once the rows were in the late log, from which nothing removes them. The corrected run added the trip a second time.

**The rule.** A reader gives each guess as a value, `Guess`, apart from its notes. An amendment refuses any, with its flag, before it changes anything. An archive can be dropped, so it prints them before it writes.

Every reader was gone through:

| Guess | Was | Is |
|---|---|---|
| Zone of CSV, or of COMTRADE with no time code | UTC, noted afterwards | A `Guess` |
| Zone of `--start` | UTC, with no note | A `Guess` |
| Zone of a table in Python | UTC, with no warning | A warning before the import |
| Day and month in COMTRADE before 2013 | By the revision, with no note | A `Guess`. An amendment goes on if the other date is in the future or before the dataset was made. |
| Unit or side that only the file or only the sensor states | Taken to agree, with no note | Refused without `--same-units` |
| Frames after a break, or before a change that nothing dates | Noted afterwards | A `Guess`, settled by `--same-config` |
| Rate of a table | From the first 10,000 steps of the first file, with no note. Five irregular events had one. A logger that slowed down was all gaps. | From every step of every file; the slowest steady one; said if any step differs; `--rate` |
| `(A)` in a heading | Amperes, even beside `(B)` and `(C)` | A phase there |
| Epoch of seconds | 1970, so LabVIEW's 2021 was 2087 | Refused after 2060 without `--time-unit` |
| Unit of an epoch, day order and decimal mark in CSV, the hour that repeats, the time's column | Proved by the file, or refused | The same |
| COMTRADE's rates against its time column, its sides and missing marks; an analog's factor in a CFG-2 | As the standards say, with a note | The same |

| Considered | Why not |
|---|---|
| Refuse a guess in an archive too | Most COMTRADE and many tables name no zone, and a look at one file does not need it. The archive is undone by one command. |
| Refuse a missing unit only if the values are far from the sensor's | Fault currents are far from them too, and degrees overlap radians. |
| Ask for the order of every COMTRADE date that reads both ways | Two days in five would need a flag, although the other date is mostly impossible. |
| No rate unless one is given | `gaps` would then be silent on every table, which is a wrong answer too. |

**Tests.** `test_guesses.py`, `Csv.APhaseInBracketsIsNoUnit` and `Csv.SecondsSince1904AreNotTakenForAFarFuture`.

**Cost.** Scripts that amend need `--tz` or `--same-units`. Finding a rate takes 8 bytes a row for a moment.

**Two refusals of ordinary input went with it.** One cell such as `51N pickup` made a column of words numeric, since `5 V` must not become text; the refusal then blamed the first plain word. Such cells now have to be most of the column.
A JSON `null` is NaN, as it is in CSV and in tables.
