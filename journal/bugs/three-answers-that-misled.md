# Three answers that misled

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The batches of `range --long --format arrow` ended at other rows once the records were stored differently, if a channel was text. | Rows with texts could not be split, so batches ended with the pages. | They can be split, and the special case is gone. | `test_all_but_the_last_batch_of_a_range_have_one_size` |
| `changes --with-late` said that a node of 0.8.0 had sent a malformed answer. | That release takes the request for a notice. | It is `unavailable`, and names the node and its release. So a feed that follows waits for the upgrade. | `ScanPage.OfALateFeedSaysThatANodeOfRelease08IsTooOld` |
| After a blackout under `--after-power-loss trust`, with one node still down, `status` said that the disks could not be shown to be up to date, and offered `recover --trust-disks`. That gives up a span which the group would have kept. | The diagnosis did not know S6. | Two trusted disks are said to be catching up, and `recover` leaves them alone. If their canvass is held up, `status` names the silent nodes and `strike`. | `Diagnose.DisksThatAreTrustedAfterABlackoutNeedNoForce` |
