# An older untimed value won after a lift

**How it showed.** In an independent test of the core, an untimed effect was lifted ahead of the clock, and two more untimed records behind it. A timed record that came next was stamped between them, so every later picture showed an old value. With a new writer, one lifted record was enough.

**Cause.** The stamper noted an untimed record's lift only if its own cause had lifted it, and a new writer took over no untimed record's lift.

**Fix.** Every untimed record that is lifted to a later instant is noted, by one function for placed and inherited records. It counts as no older than the record before it. The window leaves the record after a lifted one to the stamper.

**Wrong guess.** Noting such a lift from the clock's time. Behind a record that is timed ahead of the clock, that would put an older timed record after a newer one.

**Cost.** An untimed record that follows a lifted one takes the slower path.

**Tests.** `InheritedOrder.ATimedRecordFollowsEveryUntimedOneThatWasLifted`, and `AnUntimedRecordPutsNoTimedOneAfterANewerOne` for the wrong guess.
