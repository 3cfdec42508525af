# `--derive` rounded a summary's integers

**Who found it.** An independent test of reads.

**How it showed.** The largest int64 came out as 9223372036854775808.

**Cause.** The reader's own summary kept no exact bounds.

**Fix.** It keeps them, as a node does.

**Tests.** `test_a_summary_with_derived_channels_has_exact_integers`.

**Cost.** None.
