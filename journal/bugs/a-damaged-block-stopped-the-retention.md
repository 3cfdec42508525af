# With rollups, one damaged block stopped the retention

**Found by** a review of the stated limits.

**How it showed.** A block was damaged on all three replicas. Nothing after it expired, so the disks would have filled.

**Cause.** Records go only once they have rollups. A repair gave a slice up only if a peer had deleted its span, and each peer still listed the block.

**Fix.** Once the whole block has outlived the retention, a peer that fails three times to give it counts as having deleted it. The usual merge then keeps the sound slices, once every peer has been tried. Summaries of the damaged slices are `expired`. No replica deletes a slice that it can read before that has its rollup.

**The same kind.**

- With the block damaged on one replica only, its peers rolled it up and deleted it first. That replica was left with a hole in its rollups. It now takes a peer's.
- A damaged rollup stopped the retention too, since no file could be written above it. Its siblings now stay roots.

**Found by the new test.** One run in twelve never ended. A repair that could fetch one block and not another planned again, took the first for damaged again, and so never used up its tries. It now remembers what it has mended.

**Broken by this fix, and mended.** An independent test damaged another sensor's part of one held slice on each replica. Reads had been whole, and the repair gave the slice up. A block that meets a hold is now never given up.

**Not taken.** Keeping the block, and going on around it, would write nothing off. But no new replica could ever finish its copy.

**What is left.** With a tier the retention still waits, since the bucket's versions may have the object, and the nodes' disks do not fill meanwhile. It also waits while a peer is down, for a held block, and for a block from before groups had revisions.

**Test.** `RollupOfDamage.*`, `Rollup.ThatIsDamagedEverywhereDoesNotStopTheRetention` and `test_damage_with_no_copy.py`.

**Cost.** A copy of the block that an operator puts back after its retention comes too late.
