# A picture larger than a message

**How it showed.** With 260 records of 128 KiB in one group, all were saved, and then `at` said that every replica was silent. With the picture on disk, `at` and even a tiny `range` never ended.

**Cause.** A group's part was one message, which is dropped past 32 MiB. The reader asked again, and each `working` counted as progress.

**Fix.** A part past 8 MiB comes in pages by sensor, which the gatherer joins, so nothing above it changed. A node goes by its newest picture to read only a page's
sensors. A page with late records is cut by size too, since it could hold a first record of every sensor. Any other answer that would not fit is refused with its size,
and a collector gives up a share that would not, so that its readers ask the replicas.

Our first version built pages on the machine's thread, like any picture in memory. At 150 MB the repeats of one request silenced the node, so large ones go to a worker.
That at first went by the saved picture alone, and a picture of large late records did the same.

**Tests.** Two in `test_read_endings.py`, and `LargePicture` in the history's unit tests.

**Cost.** A round trip for each 8 MiB, and one more copy at the reader. `PictureQuery` and `PictureAnswer` have trailing fields. Only a reader that asks for pages gets them,
so an earlier one never takes a page for the whole; it is refused instead.
