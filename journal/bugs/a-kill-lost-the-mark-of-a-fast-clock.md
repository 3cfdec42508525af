# A kill lost the mark of a fast clock

**How it showed.** A writer that overruled the nodes' clocks saved its records at once, and told the directory of their span up to a second later. If it was killed between, they stayed at false times with no `in_doubt`.

**Fix.** One rule for every writer: no record is judged until its span is kept, on the `gateway` command's disk or in the catalogue. Records wait in the backlog, so none is late. They also wait for the second of the two hearings that find a dispute, which is now a short one. A renewal is asked for halfway through the span, and holds nothing unless the span runs out.

**Not taken.** A flag on each record. Every bit is in use, and the two of a pair might not agree on it.

**Cost.** Pictures wait once for each dispute. A writer of the library that disputes the time while the directory is down saves nothing until that is back.

**What is left.** A drift is found at the next hearing, up to 256 ms after it has passed `max_skew`. A kill in that time leaves records unmarked that are off by `max_skew` and 256 ms of drift.

**Test.** `Doubts.NoRecordIsStoredBeforeItsSpanIsKept`.
