# A replica kept a late log with a hole

**How it showed.** In a story, C missed the last batches of a side stream, and then the terms that closed and forgot it. It went on serving revisions that lacked acked records.

**Cause.** A replica copies a base if a config has forgotten streams above what it holds. That was judged by the ordinary frontier, which side streams do not hold back.

**Fix.** It is judged by the late frontier. A side stream that C never heard of has its floor at or above C's frontier, so that case is covered too.

**Test.** `tests/stories/forgotten-side-stream-is-copied.story`, which fails four of the first five seeds on 0.2.0.

**Cost.** A replica that is only a little behind in a side stream may copy a base where a fetch would have done.
