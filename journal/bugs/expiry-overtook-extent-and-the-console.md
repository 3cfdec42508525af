# Expiry overtook `extent` and the console

**How it showed.** On a busy machine, with a retention of 3 s, the console's test waited a minute for a plot. On one crowded core the plot said
"past the retention" at every look, and `extent` exited 4 twice in ten.

**Who found it.** A system test that failed now and then.

**Cause.** The horizon moves in steps of an eighth of the retention, and two readers raced it. `extent` bisected for it in 63 reads and then read from there.
It tried three times, and failed if a step fell within each. The console read from the first record as of its last poll, which a step takes away.
With a long retention that was a moment's error once a minute.

**Fix.** If the horizon has moved, `extent` searches once more with probes that read on to the next record, so that no read has to follow the search.
The console leaves out half, three quarters and then seven eighths of what is kept, and at most 70 s, once a window has been overtaken.

**Tests.** `FirstRecord.*`, and `test_expiry_that_overtakes_every_read_leaves_something_to_show`. The test that showed it is unchanged.

**Cost.** That second search reads a page with each probe. Such a window lacks up to 70 s that are about to expire, and shades them as it does what has.

**A wrong guess.** The nodes' logs were full of evictions, which were only the load.

**Limit.** A search that outlasts the whole retention may still be refused as `expired`.
