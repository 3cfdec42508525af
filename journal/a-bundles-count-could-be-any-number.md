# A bundle's count could be any number

**How it showed.** A count of 1.6e128 in a bundle's `gaps.jsonl` was converted to an integer, which is undefined. A head's count of 1.5 records passed for 1.

**Who found it.** The bundle's fuzzer, in a run of CI.

**Cause.** The JSON library converts any number.

**Fix.** A count must be a whole number that is not negative, or the bundle is damaged.

**Test.** `test_a_changed_bundle_is_refused[fraction_of_a_record]`.

**Cost.** None.
