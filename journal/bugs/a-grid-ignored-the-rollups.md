# `summary --every` ignored the rollups

**Who found it.** An independent test of rollups.

**How it showed.** It was `expired` for windows that `--points` answered.

**Cause.** It read a picture at the span's end, only to get the catalogue.

**Fix.** It chooses the catalogue as `summary` does.

**Tests.** `test_a_summary_on_a_grid_uses_the_rollups`.

**Cost.** None.
