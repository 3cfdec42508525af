# A rank rounded its integers

**How it showed.** `events --rank` with `n > 1152921504606846977` ranked nobody, where `events` listed two sensors.

**Who found it.** An independent comparison of reads.

**Cause.** It compared a summary's rounded bounds with the rounded limit.

**Fix.** It uses the exact ones of both.

**Test.** `test_a_rank_compares_integers_exactly`.

**Cost.** None. The value that it prints is still a float64.
