# Fractions with no leading zeros were stored at wrong times

**How it showed.** A logger printed 20 ms as `.20`, and the row was stored at 200 ms.

**Cause.** Each cell was read by itself, and `.20` is a sound decimal.

**Fix.** If a sensor's fractions differ in width and none has a leading zero, both readings are compared with the order of its rows within each second. The file is refused if the decimal reading has over twice as many steps out of order. If no order shows it, but some fractions end in a zero, it is a guess: an archive says so, and an amendment refuses. Python's `import_table` checks times that are text in the same way.

**Not taken.** Refusing every file of mixed widths: many programs drop trailing zeros. Using the order of all sensors' rows: one sensor at `.5` and the next at `.25` is sound. Reusing `--time-base`: a run that gives it for one file would misread the decimals of another.

**What is left.** A file in which the two readings give the same order, and no fraction ends in a zero, is a sound file of decimals too.

**Cost.** 16 bytes a row while a file with decimals is read.

**Tests.** `Fractions.*`, `test_fractions_without_leading_zeros_are_refused_until_a_flag_reads_them`.
