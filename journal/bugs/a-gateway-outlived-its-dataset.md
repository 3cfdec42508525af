# A gateway and its spool outlived their dataset

**How it showed.** After `dataset drop`, a gateway spooled on in silence. Once the dataset was made again, the next run claimed whichever
sensor had the old id, waited for ever for a group that was gone, and removed no later file.

**Cause.** The library ignored the directory's word that the dataset was dropped. A spool's sensors were claimed, and its group's writer
made, before anything showed that they were this dataset's.

**Fix.** That word stops the gateway. Nothing of a file is claimed until the catalogue has its group and its sensors, and
[a file of another life](a-spool-of-another-life.md) is left out.

**Tests.** `test_a_gateway_fails_once_its_dataset_is_dropped`, the two tests of a dropped dataset beside it, and
`Spooled.RecordsOfAGroupThatIsGoneDoNotPinTheSpool`.

**Cost.** None.
