# SQL in DuckDB

**The problem.** SQL needed Python, and read every channel of a span into memory before the query began.

| Option | Outcome |
|---|---|
| DuckDB's C++ interface | It would show the extension a query's filters. But it needs DuckDB's whole source to build, and one binary for each of its releases. Not built. |
| **Its stable C interface** | Two headers, and one binary for many releases. It shows which columns are used, and no filters, so spans and sensors are arguments. |

**Sharing out a range.** Parts by group would spare the merge, but a dataset of one group would gain nothing, and a part in which no sensor fits a derived channel is refused. Equal parts of the span are useless when it starts in 1970.
So the first 32,768 records are read alone, which is all of a small query. What is left, up to the last record, is cut into equal parts by time. Only this was built.

**A trap.** A read leaves out sensors that have none of its channels. Passing a query's columns straight down would have made `count(*)` depend on which columns were used. Such a sensor now sends one channel of its own.

**Cost.** Rows come in no fixed order. The pages that the first read had asked for ahead are fetched again. Planning a query reads a picture of its sensors.
