# An old spool's records went to other sensors

**How it showed.** After a cluster was started again with nothing, 373 spooled records appeared under unrelated sensors. After a restore
or a drop they waited for ever, with no warning.

**Cause.** A spool went by the names of its cluster and dataset, and the ids inside were trusted.

**Fix.** Each label has its dataset's life. A file of another life is neither sent nor removed, and the log and `status` name it.
The life is in the labels and not the folder's name, so it goes with a file that a later run takes over.
A file of the last release has none. It is sent only if the catalogue has its group and sensors, and the dataset is older than it.

**Tests.** `test_a_spool_of_another_life_goes_to_no_other_sensor_and_is_not_forgotten`, `Left.RecordsOfAnotherLifeAreKeptForThatLife`,
`Left.RecordsWithNoLifeGoToNoDatasetThatIsYoungerThanThey`.

**Cost.** What a gateway heard while its cluster was lost is not sent to the restored one, where a later sensor may have the same id.
