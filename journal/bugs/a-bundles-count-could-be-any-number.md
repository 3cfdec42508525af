# A bundle's count could be any number

**How it showed.** A count of 1.6e128 in a bundle's `gaps.jsonl` was converted to an integer, which is undefined.

**Who found it.** The bundle's fuzzer, in a run of CI.

**Cause.** The JSON library converts any number.

**Fix.** A count must be a whole number that is not negative, or the bundle is damaged.

**Test.** `test_a_count_that_is_no_whole_number_is_damage`. A first test passed without the fix, since a later comparison refuses such a bundle anyway.

**Cost.** None.
