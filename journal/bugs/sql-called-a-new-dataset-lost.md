# SQL called a new dataset lost

**Who found it.** An independent test of the clients.

**How it showed.** After an archive was dropped and imported again, summaries, events and sensors were `lost` for ever.

**Cause.** A session connected afresh only if binding failed, and those fail when they run.

**Fix.** Binding refreshes the catalogue.

**Tests.** `test_a_dataset_that_is_made_again_is_read`.

**Cost.** One request to the directory for each function, which takes a second while it is down.
