# A writer could make up its replicas' rows

**How it showed.** A hand-made `Append` carried rows that two paused replicas had never sent. The third called the batch delivered, and gave a final digest of two records. After its death the others gave one.

**Cause.** Replicas learn each other's rows through the writer, which saves a message for each batch. They believed any row that came that way.

**Fix.** Rule D9. Each node draws a key at its start, and tells it only to its peers, in its Hello. A row carries 8 bytes of SHA-256 over that key and all that the row vouches for. A relayed row whose tag is wrong or missing is ignored, and the replicas then ask each other, as they do whenever a relay is overdue.

**Test.** `tests/unit/group/row_tag_test.cpp`, and `tests/system/test_roles.py`.

**Cost.** Trailing fields in `Row` and `Hello`: 8 bytes for each row, and one short hash for each row made or relayed. A writer of 0.2.0 drops the tag, so beside one the replicas learn of a delivery a few milliseconds later.

**What would not do.** Ignoring rows of unknown terms or nodes was the first idea, and stops nothing: the case above uses the true term. The key was first to come from the node's seed, but incarnations are public and come from the same generator, which can be run backwards.
