# A pin had two owners

**Found by** an independent test of the tier.

**How it showed.** `copy` was restored from `live`, and `drill` from `copy`. If that second restore was interrupted, the objects under the hold of `copy` were deleted. If it succeeded, those of an earlier copy of `copy` were.

**Cause.** `drill` inherited the list of sources with the id of the pin that `copy` has at `live`, and narrowed or erased it as its own.

**Fix.** A dataset tends only its pin at its direct source. That pin keeps the spans in the source's manifest, and so the source keeps its own pin further back. This also mends datasets that 0.7.0 restored. A restored dataset is restored again only into nodes of this release.

**Other ways, and wrong turns.** A second pin for the heir in every ancestor would be exact, but would not help a dataset that was restored already.

**Test.** `DeletionTest.APinIsNotGivenBackByACopyOfItsHolder`.

**Cost.** If the middle dataset's cluster is gone, nobody gives its pin back, so the first keeps those objects until its folder is deleted.
