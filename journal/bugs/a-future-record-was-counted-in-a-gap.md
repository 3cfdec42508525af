# A `future` record was counted in a gap

**How it showed.** A sound bundle of a held span failed `verify`: a gap's `late_records` had fallen from 1 to 0.

**Who found it.** A tester.

**Cause.** The count included `future` records, which expire by when they were logged, even under a hold.

**Fix.** It counts only what the view with late records shows. Bundles of earlier releases are also tried with the old count, and one of those still fails once such a record has expired.

**Test.** `test_a_held_bundle_verifies_once_a_future_record_has_expired`.

**Cost.** None.
