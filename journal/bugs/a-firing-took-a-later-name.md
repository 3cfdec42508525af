# A firing was listed under its sensor's later name

**Who found it.** An independent test of the core.

**How it showed.** After two sensors had swapped names, `trigger list`, `/v1/firings` and `store.firings()` blamed the one that had been healthy. A read of that instant used the other name.

**Cause.** A firing has a sensor's id, and was printed by the present catalogue.

**Fix.** It gets the name of its own instant.

**Test.** `test_a_firing_keeps_the_name_of_its_instant`.

**Cost.** None.
