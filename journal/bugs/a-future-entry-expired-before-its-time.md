# A `future` entry expired before its own time did

**How it showed.** Once, in an audit with a retention and holds, `late --all` lacked a record whose `future` verdict had been given. Its time was just inside the span.
That run was not kept, so this is the cause by reading. It gives the same symptom at will.

**Cause.** An entry that no view shows was kept by when it was logged, and not by its own time. So a span that was still answered, under a hold even, lost the `future` entries that had been logged before it began.
An earlier fix had met this, and had only stopped counting such entries in gaps.

**Fix.** Such an entry is kept for its own time too, unless that was over a minute ahead. Without that bound a clock that is years ahead would fill the disk, whatever the retention.

**Considered.** Keeping it if its time has come when its logging expires. That needs no constant, but it needs the present, so replicas and merges would differ on it.

**Tests.** `ExpiredRejections.IncludeNoFutureOneWhoseOwnTimeIsStillKept`, `test_a_hold_keeps_a_future_record_of_its_span`. Four tests of rejections that expire before their times now send them over a minute ahead, and assert what they did.
