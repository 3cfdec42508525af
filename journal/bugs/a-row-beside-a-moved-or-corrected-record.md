# A file's row beside a moved or far-corrected sensor's record

**How it showed.** A file filled a gap, and a backlog then did too. `--with-late` showed both if the sensor's clock was corrected by a second or more, or if the sensor had been moved between the two. [An earlier fix](a-row-stayed-beside-a-corrected-record.md) left these.

**The corrected clock is a wrong guess.** A row meets its record only if the file has the device's own times. Those are then off by the correction, and rows are stamped at their times. So the rows were in the wrong place for ever, whether or not a backlog came, and hiding them later would have mended only half.
`--amend` now refuses to add rows to a sensor that is corrected by 0.9 s or more, at the file's end or at present. `--true-times` says that the file has another, right clock.
A correction that first passes a second during the outage cannot be seen by the import, and its rows stay.

**Test.** `test_a_corrected_backlog_takes_the_place_of_the_rows[100]`. **Cost.** One picture of the sensor for each file.

**What is left of it is a limit.** Suppose that a row gave way to a record of its time however far that is stamped from it. A backlog that comes tomorrow could then displace any number of the
rows just before the horizon, with records that are stamped after it. The picture at the horizon would need the last row that still stands, which may be any of them, so no row could ever expire.
Expiring them anyway would let two replicas, which expire at different moments, give two answers at one revision. So there must be a bound, and a clock can pass any bound while nobody hears it.
A marker that the gateway logs at the record's own time was considered; it displaces rows in the same way, and so has the same flaw. Refusing every open gap of a tracked clock would refuse the usual, sound case.

A false `--true-times` can often be seen, though. A recorder's file mostly starts before the gap, and if its rows there change just as the records of their times do, one clock timed both.
The import now refuses that (`test_true_times_is_refused_for_a_file_that_shows_the_sensors_own_clock`). It costs one more read of the file's span, for a far-corrected sensor only.

**The move.** A replica seeks a row's rival only in its own group. These were worked through:

| Design | What it needs |
|---|---|
| A retraction in the row's group, stamped at the row's time | A gateway must log in two groups before one verdict, replicas must agree on when they know of retractions, and listings must hide them. |
| A late record is logged in the group that had its sensor at its base time, and so is a row | A gateway needs a side stream in a former group, and rule L5 must hold there. It was the first choice, but it adds most to the gateway. |
| The reader drops rows from the merged answer, by reading a second to either side | That second may be outside a hold. Every held file of a sensor that was later moved would be `expired` at its ends. Summaries would be worked out twice. |
| The reader sends one group's rivals to the other | A whole backlog in every request. |
| **The reader sends the rows to the sensor's groups, and reads again without those that have a rival** | Two kinds of question, and no change to a gateway or to what is stored. Built: `src/reader/given_way.h`. |

**A wrong guess.** Any rule in the reader was thought unsound, since groups expire apart. But expiry never looked at whether a rival or a row exists: it keeps each record that a kept row *could* give way to,
and lets a row stand in only for what its rival would hide too. So that holds across groups. Only the reader could not see what is kept just outside a hold, which is why the replica does the matching.

Revisions must keep their answers, so only rows with a new bit in their keys give way so. The import sets it once every replica has said that it knows of it. A reader of 0.6.0 still shows both.

**Tests.** `TwoGroups.*` splits the model's keys between two groups with different retentions, a hold and corrections. `test_rows_of_moved_sensors.py` has the orders of file, move and backlog, and a hold's ends.

**Cost.** Only reads with late records of sensors that have moved pay. A range or a summary makes one more round trip; if it has rows, it reads them twice more. A picture makes one more if it would show a row,
and two for each row of a sensor that gives way in turn. Rows that have given way travel as runs, of which a read may have 32,768.
