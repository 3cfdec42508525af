# `North_STAT` was no status word

**Who found it.** An independent test of [the fix for tables](tables-were-misread-without-a-word.md).

**How it showed.** `8000` under `North_STAT` was saved as eight thousand, and its row was good.

**Cause.** The first rule took every heading that ends in STAT for a PMU's, and so misread `P_STAT`. The second took none without a colon or the word PMU. The heading alone cannot tell.

**Fix.** The rest of the table decides. The column is a PMU's if another with the same first words is a frequency, its rate of change or an angle. So it is if its cells have four hexadecimal digits, and one is `0000` or has a letter.

**What the fix broke.** An independent test found that a no-break space or a dash past ASCII no longer parted `PMU1` from `STAT`. They do again.

**Test.** `CsvDoubts.APmusOtherColumnsOrItsSpellingShowAStatusWord`.

**Cost.** An inverter's `INV_STAT` beside `INV_FREQ` is taken for a PMU's. The report says how many rows it has marked.
