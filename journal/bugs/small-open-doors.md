# Four small faults of access and bad input

**How it showed.** A writer's hand-made request for 9,990 groups silenced the directory. One reader's 4,096 idle connections locked writers out of a node. Errors printed the ESC in a dataset's name, and tables passed U+009B. A writer could change a sensor's rate, clock and tags, which the table of roles seemed to keep for `admin`.

**Cause.** Only the client limited groups by nodes. A full listener always closed the newcomer. Errors were printed as they came, and C1 controls are two bytes that `iscntrl` does not know.

**Fix.** The directory applies the client's limit. A full listener closes the newest connection of a credential that has over a quarter of the room. Errors and tables spell out both kinds of control. The last is how `gateway` and `declare` keep a sensor up to date, and documented programs rely on it, so the table of roles was wrong and is corrected.

**Test.** `ANewDatasetHasNoMoreGroupsThanThereAreNodes`; `test_names_stay_text`; `test_one_credential_cannot_take_every_connection`.

**Cost.** None.

**What would not do.** A fixed limit for each credential would not do, since many honest clients share `reader.pem`.
