# A forced recovery changed final pictures

**Who found it.** A stress test of two failures at once.

**How it showed.** After `recover --trust-disks` from a replica that had been cut off for 2 s, 8,360 saved records were gone and 105 pictures had changed. Nothing was marked.

**Cause.** The forced term went on from the survivor's frontier as if nobody had got further.

**Fix.** The term [gives up the span](../what-a-forced-recovery-gives-up.md), and reads of it are `lost`.

**Tests.** `test_forced_recovery.py`, `sim --lost-site` and `model/given_up.pml`.
