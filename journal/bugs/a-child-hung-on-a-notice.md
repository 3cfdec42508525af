# A forked child hung on a notice

**Who found it.** An independent test of Python.

**How it showed.** A child waited for ever for `sensors_with_gaps`.

**Cause.** Before Python 3.12, `cached_property` has one lock for all objects, and a thread of the parent held it.

**Fix.** `FoundOnce` has no lock.

**Tests.** `test_a_forked_child_gets_a_notice_that_its_parent_was_seeking`.

**Cost.** Two threads may both seek one notice.
