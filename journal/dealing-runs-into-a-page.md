# Dealing runs into a page

A block is by sensor, and a range is by time. A node decoded a slice into a table, sorted that, and copied it into the page. For one channel it then decoded its own answer, cut it down and encoded it again,
so one channel cost more than all. A summary decoded every column, and the reader asked for further pages one at a time, so only one group was ever at work.

These are the nodes' nanoseconds of CPU a record in `benchmarks/history.py`, run in turn on two cores at a machine load of over 100.

| Work | Before | After | What changed |
|---|---|---|---|
| `range` | 99, 132, 106 | 83, 93, 82 | One counting pass gives each record's place, and columns are written straight there. A page's tiles are read together. |
| One channel of six | 123, 163, 146 | 63, 69, 67 | Other channels are passed over. |
| One channel of 16, and all 16, one run | 206, 201 | 65, 183 | |
| `summary` | 43, 59, 53 | 32, 42, 44 | Keys are passed over, and so are indexes whose totals fit no window. |
| `summary` of one channel | 25, 32, 31 | 16, 24, 22 | |

The changes were not timed one by one. Asking groups side by side cannot show on two cores.

We assumed that slices never share an instant, and lost records until the tests said otherwise. A page now ends at the first instant of a slice.

200 million records a second allow the reader 5 ns for each. A `Records` table has 52 bytes of keys and offsets a row, which the reader writes twice, so that goal needs a narrower table in the API.
The same fixed cost keeps one channel above a quarter of sixteen. A cold picture is unchanged: it reads a page of the disk for each sensor.
