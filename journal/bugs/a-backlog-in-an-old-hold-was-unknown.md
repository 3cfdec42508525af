# A backlog for the 33rd hold was `unknown`

**Who found it.** An independent test of the core.

**How it showed.** Past the retention, a record whose time was held was stored nowhere if 32 later holds existed.

**Cause.** A replica described only its newest 32 holds to the writer, since each costs a picture.

**Fix.** It lists every hold. An older one gets a picture only while one of the keys may have been passed in it, and keeps only the keys that the next older one does not already show.

**Cost.** The retry of a key that is older than all the holds costs a picture for each of them.

**Test.** `test_a_backlog_is_logged_under_the_oldest_of_many_holds`.
