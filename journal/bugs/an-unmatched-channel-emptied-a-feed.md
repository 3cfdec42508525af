# An unmatched channel emptied a feed

**Who found it.** An independent reading of the code, then a test of the clients.

**How it showed.** `changes --channels hertz --channels tripped` gave no record, and exited 0 with a cursor, for a partition with no relay, and for as long as the only relay had another tag. `events --follow` skipped events likewise. The same mistake failed a picture's check for gaps, a matrix beside a sensor with no record, and Prometheus with `derive` in its URL.

**Cause.** `not_found` meant both "nothing is selected" and "a part of the request matches nothing". Streams took it for the first. Reads that narrowed themselves to some of their sensors met the second.

**Fix.** A choice now lists what it could not match, and goes on without it. Only a read without `allows_unmatched` is refused for that, which is the one that opens a stream. `narrowed_to` sets it for every further read. No caller takes `not_found` for an empty answer any more.

**Not taken.** Never refusing a read by ids would have needed no flag. But guests' reads are by ids, and would have lost the check of their spelling.

**Tests.** `tests/system/test_unmatched_names.py`, `test_every_route.py`, `test_a_query_has_just_the_series_that_it_selects`.

**Cost.** None.
