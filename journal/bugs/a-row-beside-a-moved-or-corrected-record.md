# A file's row beside a moved or far-corrected sensor's record

**How it showed.** A file filled a gap, and a backlog then did too. `--with-late` showed both if the sensor's clock was corrected by a second or more, or if the sensor had been moved between the two. [An earlier fix](a-row-stayed-beside-a-corrected-record.md) left these.

**The corrected clock is a wrong guess.** A row meets its record only if the file has the device's own times. Those are then off by the correction, and rows are stamped at their times. So the rows were in the wrong place for ever, whether or not a backlog came, and hiding them later would have mended only half.
`--amend` now refuses to add rows to a sensor that is corrected by 0.9 s or more, at the file's end or at present. `--true-times` says that the file has another, right clock.
A correction that first passes a second during the outage cannot be seen by the import, and its rows stay.

**Test.** `test_a_corrected_backlog_takes_the_place_of_the_rows[100]`. **Cost.** One picture of the sensor for each file.

**The move is not fixed.** Its test is still expected to fail. Each of these was worked through, and none was built:

| Design | What it needs |
|---|---|
| The reader sends one group's rivals with its question to the other | A read before every read with late records. The groups expire apart, so a rival can go before its row, and a revision would change. |
| A retraction in the row's group, stamped at the row's time | Expiry then keeps the two together. But a gateway must log in two groups before one verdict, replicas must agree on when they know of retractions, and listings must hide them. |
| A late record is logged in the group that had its sensor at its base time, and so is a row | No new stored form, and no change to any view or earlier revision. A gateway needs a side stream in a former group, and rule L5 must hold there. |

The last is the smallest, and the one to build.
