# An index of the late log was uploaded before its children

**Who found it.** The simulator: seed 791 after a change of timing, and about one plain seed in 3,000.

**How it showed.** "O3: a cut needs .../late/..., of which the tier has no sound copy". A trace of the bucket's calls showed that nobody had ever uploaded the file. A restore from that cut would have lacked late records. No node had evicted the file, since eviction checks each file's own receipt.

**Cause.** A snapshot uploads the late log's newest files at once, because the next block may merge them away. It did the same for an index. An index's receipt vouches for all that is beneath it (O1), so every uploader then skipped its children, and later snapshots did not wait for them. The audit did not notice, because it skipped every file beneath an index of the late log. So it would not have mended a damaged object there either.

**Fix.** A snapshot uploads no index. The audit checks the files beneath a stored index of the late log, and uploads any that is damaged or missing, children first. That also completes a tier that release 0.10.0 left in this state, as long as a node has the files.

**Test.** `LateIndexTest.ASnapshotUploadsNoIndexAheadOfItsChildren` and `LateIndexTest.TheAuditUploadsWhatIsLackingBeneathAnIndex`.

**Cost.** A snapshot with a new index becomes whole a round or two later. The audit reads those objects back, within the rate that it already allowed for them.

**Wrong guess.** That the deleter had removed the file while a newcomer had yet to claim it. Every failing seed had a newcomer, but that only delayed the uploads.
