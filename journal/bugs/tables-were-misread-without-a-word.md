# Tables were misread without a word

**Who found it.** They were leads from an independent test of imports.

| How it showed | Cause | Fix |
|---|---|---|
| A file that ended in `230.1`, cut from `230.125`, saved that value. | A last line needs no line end. | Such a value is compared with the 100 above it. It is refused if it is shorter than all, and is a guess if it is shorter than some. COMTRADE's text has the same check. |
| `59.981` beside `230,5` was saved as 59,981. | One decimal comma made every point a mark of thousands. | The table must also show that it groups thousands, or `--decimal` must say so. |
| With a column `Millitm`, all rows of a second got that second. | The heading was not known. | It is a part of the time, as `ms` is. |
| `8000` under `PMU1:STAT` was saved as eight thousand, and its row was good. | Only the bare heading was known. | Every column of STAT words is read, with or without its PMU's name. |

**What failed.** We tried to know a part of a second under any heading, by its rising within each second and starting again. A column of sources' ids does just that too, so it was taken out.
The first version took any heading that ends in STAT for a PMU's, and an independent test found `P_STAT` read as hexadecimal. It also refused a quoted `230,123` between commas, and a short last word.
Refusing every file without a last line end would refuse many sound ones. So a cut value that is as long as those above it is still not seen.

**Tests.** `CsvDoubts.*`.

**Cost.** Some sound files now need a last line end, or `--decimal`. In a table of several PMUs, one bad STAT marks the whole row.
