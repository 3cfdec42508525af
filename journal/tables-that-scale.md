# Tables that scale

**The problem.** A table had a column for each channel name. When each PMU had its own names, 2 MB of records took 1.75 GB in pandas. The printer's map from sensors to columns grew the same way, even for JSON, which has no columns.
Python picked each kind of sensor's rows out of the whole answer, once for each kind. DuckDB opened a range's Arrow stream three times, and each time it was read whole. HTTP and the command had only text.

**One builder of columns.** `src/tables` turns a page of records into typed columns while it is in the cache. Arrow streams, Python and the DuckDB extension all use it, and pandas takes its buffers with no copy.
Only a picture whose sensors are all alike keeps Python's views of the answer, since a subscription needs no copy at all.

| Question | Options | Choice |
|---|---|---|
| Who writes Arrow? | Debian has no Arrow library, and conda-forge's cannot be linked statically. The format's heads are six small FlatBuffers tables. | Debian's FlatBuffers builder, which is only headers. pyarrow validates the streams in the tests, and Polars reads one. |
| Where do aliases live? | In the catalogue they would need a history by instant, as names have, and an admin. `--derive` cannot rename, since an expression names one channel and reads every record. | They are an option of a read, applied to the reader's view of the catalogue. Nodes pick channels by place, so they need no change. |
| Should a nearly empty wide table become sparse in pandas? | A frame's types would then depend on its size. | No. It warns, and names the two remedies. |
| How does a summary get the clock's grid? | A new field in the query would be ignored by an older node, which would then give other windows. | The reader asks for the whole windows, and for each cut one by itself. |
| How does `range --every` get its pictures? | A scan would be quicker for steps near the sensors' period, and far slower for long ones. | It asks for up to 32 pictures at once. The scan was not built. |

**A trap.** An Arrow reader accepts a stream that simply stops between two messages, so a read that failed part-way would have looked whole in a pipe. Each message's first four bytes are therefore written with the message before it.

**Cost.** Building needs `libflatbuffers-dev`.

**Rates.** `benchmarks/columns.py` read 4.4 million records of eight channels five times through each interface in turn. Six nodes, the client and other work shared three cores, so these are only hints, and C++'s own rate varied fourfold.

| M records/s | Worst | Median | Best |
|---|---|---|---|
| C++ | 1.5 | 2.2 | 6.7 |
| NumPy | 1.1 | 2.0 | 5.3 |
| pandas | 2.4 | 3.6 | 5.1 |
| pyarrow | 2.6 | 3.1 | 5.2 |
| DuckDB on a Python range | 1.5 | 1.9 | 3.6 |
| The command, as Arrow | 2.2 | 2.6 | 3.7 |
| HTTP, as Arrow | 2.7 | 3.4 | 6.5 |
| SQL, every column | 2.3 | 2.8 | 5.0 |
| SQL, one column | 4.3 | 5.0 | 12.9 |

In two earlier runs C++'s median was 6.0 and 4.5, and the slowest interfaces' were half of that. The former code was not timed beside it.
