# A revision came from replicas that had forgotten its late records

**How it showed.** In an audit, `at T --with-late` lacked a late record that had been acked 26 s before.

**Who found it.** The audit.

**Cause.** Replicas expire at their own pace, and a restarted one counts less time. Two of them had dropped T and its late entries, and said that
nothing was logged. The read took T for its revision, and the third replica answered at that revision, rightly and without the record.
The notice of late records in a span had the same fault.

**Fix.** A replica has dropped only entries that were logged by its horizon. So for an instant beneath that, it names no older revision.
It refuses the notice of a span that it does not keep, as it did that of a picture.

**Test.** `check_notices` in `late_view_test.cpp` now judges expired instants too.

**Cost.** For a held event that retention has passed, the revision that a read chooses moves on with the horizon. The records are the same.

**Not taken.** Doing so only for an instant that is itself expired: a range may end in a hold and begin before it, and the question names only its end.
