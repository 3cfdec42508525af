# A token of another dataset was taken for a record of this one

**How it showed.** An effect was saved although its cause had been rejected in another dataset. An unrelated record here had the
same key.

**Cause.** Causes were matched by key alone, and sensor ids start from zero in each dataset.

**Fix.** A token carries 15 bits of its dataset's life, and an effect that names another life is `cause_rejected`. So is one whose
token's group is of another dataset, which covers tokens of an earlier release.

**Tests.** `ForeignToken.*`, `test_a_cause_of_another_dataset_is_not_taken_for_a_record_of_this_one`.

**Cost.** Tokens are up to seven characters longer. One from before a restore is refused after it.

**Considered.** A field of its own in the text. An earlier release would refuse such a token during an upgrade, so the life sits
above the group's number, where it reads as an unknown group.
