# An answer that pandas had saved lost the marks of its bad rows

**Who found it.** An independent test of the clients.

**How it showed.** A read went through `pandas.read_csv` or `to_csv`, or lost its column `stamp`, and was imported again. Its bad rows were then good, so the least voltage was 0.

**Cause.** Only the two exact forms of an answer were known. In any other, `flags` was a plain channel.

**Fix.** Such a column now marks its rows, as a STAT column does, in CSV and in Python. Words must all be the store's. Numbers count only if the table has a second column `stamp` or `time`, or the cluster has that sensor, with one of those channels and none named `flags`.

**Not taken.** Trusting every column of numbers named `flags`. Other programs have those too.

**Test.** `test_an_answer_that_pandas_has_saved_keeps_its_bad_rows`.

**Cost.** The whole row is bad, even if only one of its quality words was. The other flags stay only in the channel.
