# A span that came back was not uploaded again

**Found by** a review of the stated limits against the promises.

**How it showed.** After a forced recovery from an older disk, the nodes had a span that a restore from the tier lacked.

**Cause.** A manifest's kept spans only ever shrank, because a deletion that is under way could hit a new upload.

**Fix.** The one replica that deletes takes the span back, between two of its own deletions, if it has all the files. The manifest notes the span as returned. No file of it is evicted, and no index's receipt vouches for its children.

**Other ways, wrong turns, and what is left.** New keys for the second upload would allow eviction, but every reader and every earlier release would have to know them. A former first replica that was paused can still delete an object, which the audit then mends from the nodes.

**Test.** `test_a_span_that_comes_back_with_its_files_is_uploaded_again`.

**Cost.** Such a span stays on the nodes.
