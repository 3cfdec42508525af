# `append_many` changed values and times

**How it showed.** `[2**53 + 1, 2.0]` was stored in an int64 channel with its first value rounded, and `[b"ab", b"c"]` with its second padded.
pandas times with no zone were read as UTC. `append` stored or refused each rightly.

**Who found it.** A tester.

**Cause.** NumPy gave each list one type before anything was checked, and a column's `values` do not say whether it had a zone.
The test that compared the two calls gave only single values.

**Fix.** A list is converted a type at a time. Times go by what their items are: only a `datetime64` is in UTC without saying so.
Masked times, masked items and empty bytes, for which NumPy made up a value, are refused.
The tester's script also showed `import_table` rounding whole categories beside a gap, which it now checks like any other integers.

**Tests.** The first three of `test_given_values.py`.

**Cost.** A list takes one more pass; an array does not. A program that gave pandas times in UTC with no zone, to a store in another zone, must name the zone.
