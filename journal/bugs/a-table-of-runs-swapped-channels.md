# A table of runs swapped channels

**How it showed.** Two sensors had the same channels in different orders. Once their records were in blocks, a wide table in Python, SQL or Arrow had the second sensor's values in each other's columns. It was in no release.

**Cause.** A table lists the copies that a sensor needs in the order of its columns. The new path from runs took them to be in the order of the sensor's channels. Every sensor in its test had the two orders alike.

**Fix.** The list is put in the order of the channels.

**Test.** `test_every_way_has_every_record` now has sensors whose channels are in other orders, and of other sizes.
