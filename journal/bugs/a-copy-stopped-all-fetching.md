# A member that copied a hold fetched nothing

**How it showed.** The simulator's sweep, with faults on one node only: no term committed for 400 ms, though two replicas were sound.

**Cause.** Both were copying a held span from the third, which then died. A replica fetched nothing while it copied a base, a rule made for
one that cannot catch up otherwise. So a member that lacked one batch of a cut, or one step of the clock stream, could accept no term until the copy ended.
With a large hold, or a repair by a whole base, that would be minutes.

**Fix.** A verified replica fetches during a copy, as it has always stored its writers' batches during one.

**Test.** The story `copy-of-a-hold-stops-no-fetch`.

**Cost.** A learner that has fallen beneath its peers' bases is refused a fetch some 200 times a second while it copies.
