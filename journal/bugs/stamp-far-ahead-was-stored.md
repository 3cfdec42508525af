# Replicas stored a stamp that was far ahead

**How it showed.** A script whose clock was a day ahead had a record saved for tomorrow. The sensor's later records were lifted past it, and left the present picture.

**Cause.** Replicas bounded only the seal, which a guard or `lateness` can keep low.

**Fix.** A batch also waits while a record that is not lifted is stamped more than twice `max_skew` ahead of the group's time. The writer is told that a clock is wrong.

**Tests.** The story `stamp-far-ahead-is-not-saved`, and `test_writer_clocks.py`.

**Cost.** A batch whose greatest stamp is past the bound is decoded once more.

**Wrong guesses.** Bounding the greatest stamp alone would block the stream of any sensor that an earlier release had stamped far ahead, since its later records are lifted.
A second's allowance for leap seconds first applied to every record, and the audit found a script half a second ahead that used it.
