# Many slow sensors swelled the index

**How it showed.** With 50,000 sensors at 4 records a second, 267 MB of records took 727 MB of disk, and each node 1.4 GB of
memory.

**Cause.** An index has totals for each sensor and channel in each of 16 blocks, and a block of 10 MB had only a few records
of each. All those totals were held as objects, and then again as bytes. A slice ended at 4 MB of values, so it too was
mostly each sensor's overhead.

**Fix.** The children are read side by side, a band at a time, and the files are the same bytes. A block is now at least four
times its totals, going by the base's picture, so replicas still cut alike, and its slices grow with it. An index that would
pass 64 MB has fewer children, down to four. The same load now takes 22 bytes a record, and 550 MB of memory.

**Test.** `test_many_slow_sensors_do_not_swell_the_index`.

**Cost.** Past about 3,400 sensors in a group the log is longer, up to 270 MB, and a slice has up to 32 MB of values. So a
start, a search for one recent sensor and a picture of the past take longer. Past about 85,000 the blocks stop growing.

**What failed.** Larger blocks alone still took 44 bytes a record, because of their slices. The test hid that: it stopped
waiting for an index after 90 s, and then compared two blocks with all the records in the log. It now waits for one. An index
with no totals would be smaller still, but the last release would read it as having no records.
