# One failing key of a tier hung a read, and stopped all eviction

**Found by** trying the faults that users of S3 and MinIO report.

**How it showed.** A read that needed an object which the server would not give never ended. Any lasting error for one key other than 500 or 503, such as 403 for an object in an archive class, stopped all eviction, and the object was neither mended nor named. A bucket with Object Lock took no upload. One `400 RequestTimeout` ended `backup --check`.

**Cause.** Each replica took 0.7 s to fail the read, and the reader asked it again within 250 ms, so it never saw three refusals at once and each try counted as progress. The tier's loops ended their round at any error, and always met the same file first. Uploads had no checksum header, and retries went by the status alone.

**Fix.** Past a read's deadline, a replica that has tried and failed is not asked again. An object that a store refuses twice, while it gives another, counts as damaged, so it is uploaded again or named. If even that fails, the file is named and passed over with a growing pause, and the round goes on. Uploads have `Content-MD5`. The codes that AWS's libraries repeat are repeated, and the commands wait out an outage of 15 s.

**Not taken.** Answering `lost` for such an object would end the read sooner, but the object may be readable in a minute. `x-amz-checksum-sha256` would cost no second hash, but not every S3 server knows it, so it is used only where OpenSSL has no MD5.

**Test.** `OneGroup.AReadEndsThoughEveryReplicaIsSlowToFailIt`, `FailingFilesTest.*`, `DeletionTest.AnObjectThatCannotBeDeletedIsNamedAndKeepsNoOther` and `store_errors_test.cpp`.

**Cost.** One MD5 of each upload.
