# A quality that came before its value

**Who found it.** An independent test of derived channels.

**How it showed.** For a GOOSE ordered q, stVal, q, stVal with no SCL file, an expression used the invalid value and gave NaN for the good one.

**Cause.** The word after a value was always taken for its own.

**Fix.** If the data set starts with a word, words lead. A value that is next to none is bad whenever its record is. The first version took a value past the last word for good, and an independent test put a time before the first word. Such an order is in doubt, so the whole record is judged.

**Tests.** `test_a_quality_covers_its_neighbour_on_the_right_side`.

**Cost.** None.
