# A derivation changed the events of stored channels

**How it showed.** A span began after over 1 s of bad data. With any `--derive`, a breaker's opening was missed, and an old overcurrent began again.

**Who found it.** An independent comparison of reads.

**Cause.** The search for the last good value stops after 1 s for an expression, since the nodes cannot skip records for one. It did so for every channel of such a read.

**Fix.** What is then still unknown of a stored channel is sought as a plain read seeks it.

**Not taken.** Deriving all the way back. An input that was never wired would have made each read fetch the whole history.

**Test.** `test_a_derivation_changes_no_event_of_a_stored_channel`.

**Cost.** One more picture and look back for such sensors. Such a read can now be `expired` where the plain one is.
