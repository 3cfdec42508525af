# A sound bundle failed after a second change of rate

**How it showed.** A tester gave a sensor a rate, exported with `--current-names`, and changed the rate again. `verify --bundle` said that the store lacked the bundle's gaps.

**Cause.** Gaps were found by the span's rate or by today's. The export had gone by a third.

**Fix.** They are found by the catalogue that is being tried.

**Test.** `test_a_bundle_of_current_names_verifies_after_a_rate_changes_again`.

**Cost.** None. `GapEffort` has one more field.
