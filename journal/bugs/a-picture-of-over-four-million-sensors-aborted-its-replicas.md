# A picture of over four million sensors aborted its replicas

**How it showed.** In an independent test of the limits, 4,200,000 sensors of one group reported once, 210,000 of them retired since. All three replicas aborted at their next base, and again after each restart.

**Cause.** A table's encoding allowed 4,194,304 records, so that a few forged bytes could not claim a huge table. A picture has a row for every sensor that ever reported, and a dataset may have 40 million.

**Fix.** A longer table is written, and is read if it has three bytes for each record, which so many different sensors always take. The format is the same, so a group that had aborted starts again from its log.

Behind that is a second wall: lengths in the encoding have 32 bits. A picture of over 3.5 GiB would have been saved with a wrong length, and its log deleted. Such a replica now keeps its log, and says so in `status`. Refusing the sensor that makes it too large would be better, and is not built.

**Cost.** None. A replica of an earlier release cannot take such a base from a peer, but it could not have stored one either.

**Tests.** `LargePictures.OfMoreSensorsThanABatchHasRecordsAreStoredAndRead`, `LargePictures.ThatNoBaseCouldHoldStayInTheLogWithAWarning`.
