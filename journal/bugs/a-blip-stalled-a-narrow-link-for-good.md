# A blip stalled a narrow link for good

**How it showed.** After a hiccup of 0.3 s, every read fell ever further behind, though the link had half as much again to spare.

**Cause.** Batches that were only queued were sent again, and the repeats kept the queue full.

**Fix.** Only a gap that a replica reports is sent again. See [a link of finite width](../a-link-of-finite-width.md).

**Tests.** `Resending.*`, `ABacklog.*`, and the story `narrow-link`.
