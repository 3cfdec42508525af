# Python rounded integers beside a null

**Who found it.** An independent test of the clients.

**How it showed.** An Arrow column with 2^53 + 1 and a null was saved rounded.

**Cause.** It became floats on its way to NumPy, before the check.

**Fix.** Large values are compared with the column's own. A `longdouble` is checked for a float64 too.

**Tests.** `test_an_integer_beside_a_null_is_not_rounded`.

**Cost.** One more pass over a table's floats.
