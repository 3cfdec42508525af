# Large late records became unreadable

**How it showed.** 1,800 records of 70 kB, mostly zeros, were answered `late`. Every replica then refused to list them: "a run's values do not expand to 71680000 bytes". Once that file was due to expire, the group's retention stopped too.

**Cause.** Files of the late log were merged while they were small on disk and had few entries. Records that compress well passed both tests, until one run was larger than the 64 MB that the reader would expand.

**Fix.** A file's weight is now the greater of its entries and its bytes over 128, which bounds a merge's memory as well. The reader's limit is now the most that zstd can make of the bytes at hand, so the files that 0.2.0 wrote can be read.

**Test.** `tests/unit/history/large_late_test.cpp`, and `tests/system/test_large_late_records.py`.

**Cost.** No change of format. Large late records take more files.

**What would not do.** A higher fixed limit would rescue only some files: a run may have 8,192 records of 1 MiB. A file of 0.2.0 understates its weight, so a merge weighs what it has really read.
