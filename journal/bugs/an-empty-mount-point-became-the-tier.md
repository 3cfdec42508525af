# An empty mount point became the tier

**How it showed.** A system test swaps a tier's folder for an empty one. In one run a read was then `lost`, not `unavailable`, and
for a minute the nodes wrote manifests and snapshots into the empty folder, and reported no trouble with the tier.

**Cause.** Each round begins by checking that the manifests are still there. If the folder went in mid-round, the next manifest was
written into the empty one. From then on every replica found a newer manifest there, and took that folder for the tier.

**Fix.** Once a process has seen the tier's marker in a folder, it writes nothing while the marker is missing. It looks again between
writing a draft and naming it, so no window is left: a draft in the true folder cannot be named in the empty one.

**Not taken.** Demanding that a manifest's predecessor exists would cover buckets too, but one lost object would then stop the tier for good. A bucket that is gone says so itself.

**Test.** `ObjectStoreTest.NothingIsWrittenWhereAFolderIsNoLongerMounted`, which fails without the fix.

**Cost.** Two more system calls for each object. A replica that starts while the folder is not mounted, and has evicted nothing, still takes it for a new tier.
