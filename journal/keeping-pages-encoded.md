# Keeping a range's pages encoded

A decoded record of six floats takes 76 bytes, and an encoded one about 33. After [dealing runs into a page](dealing-runs-into-a-page.md), a node still zeroed and filled a decoded page of several megabytes only to encode it.
The reader decoded that into another, and then copied it into the merged page. None of those fit a cache, and the profiles were mostly `memset`, `memmove` and scattered stores.

Now neither side has a decoded page.

- **The node** encodes each column in the order in which the runs lie, and then puts only the narrowed bytes in order. Constant columns cost nothing. Values become rows while their run is in the first-level cache, and then move a row at a time.
- **The reader** compares positions in the encoded pages, and decodes each stretch straight into the merged page. So a scan also holds under half the memory.

These are nanoseconds of CPU a record, from `perf`, for three reads of 8 million records in two groups. Old and new ran once each, in turn, on four cores of a machine at a load of 200, where a large `memcpy` ran at 2.7 GB/s.

| | Before | After |
|---|---|---|
| The nodes | 246 | 145 |
| The reader | 70 | 51 |
| Seconds for each read | 2.1, 2.9, 4.2 | 1.2, 1.2, 1.3 |

We had guessed 17 ns for a node by counting instructions. The time goes to memory instead: a record still crosses it about ten times between the page cache and the consumer, four of them in the kernel.
At 200 million records a second that would be over 60 GB/s. Reaching it would take pages small enough to stay in a cache on both sides, or sending the compressed runs and interleaving them in the reader's threads. We built neither.

A range of up to 16 sensors mostly reads strips, which were never dealt. Where it does read a block, it now takes the strips' way too, so it decodes every channel there. That was not timed.
One channel of many stays dearer than its share, since a tile is read and checked whole and every record keeps its keys.
