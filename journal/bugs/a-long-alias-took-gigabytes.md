# A long alias took gigabytes

**Who found it.** An independent test of access.

**How it showed.** Forty ranges with an alias of 60,000 bytes took over 6 GB.

**Cause.** Names had no limit, and a page was printed whole before it was counted.

**Fix.** Names and conditions have limits. Ranges and summaries are printed in pieces, and a picture counts its names before it is read.

**Tests.** `test_long_names_are_refused_or_sent_in_pieces`.

**Cost.** None below the limits.
