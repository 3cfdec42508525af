# A writer stamped records by a clock that nobody had confirmed

**How it showed.** One `write` from a machine a day ahead saved a record stamped tomorrow. Its sensor's later records were lifted
to tomorrow, and left every picture.

**Cause.** A gateway believed its clock until it was outvoted, which took several batches. Replicas checked only the seal, which a
guard or a long `lateness` keeps low.

**Fix.** A gateway asks every replica for its clock as it opens a stream. It takes no sensor on, logs nothing and keeps its seal
at the floor until two replicas of one group agree, or a whole hearing has ended. A script's records do not vouch for its clock. A
running gateway does not follow the nodes alone in a jump backwards.

**Tests.** `WrongClockAtTheStart.*`, `NodesThatJumpBack`, `SlowLink`, `test_no_record_is_saved_ahead_of_the_nodes_clocks`.

**Cost.** Three more small messages for each group at a start. A wrong clock, or a link slower than 50 ms, holds the frontier for
a hearing or two.

**Considered.** At first a script's records were silenced only until the confirmation. They then sided with its wall clock, and
took it an hour ahead again. Two agreeing nodes of any groups are not enough, since one machine may run both.

**Found afterwards.** After an outage, a hearing of rows that answered old questions bounded the nodes' clocks only from below. It
confirmed a clock 30 s ahead, whose batches were then refused for good. A hearing now confirms only with narrow bounds:
`WrongClockAtTheStart.IsNotConfirmedByAnswersThatWaitedOutAnOutage`.

An untimed record that came before the confirmation and was then rejected kept the date of its arrival, by the wrong clock. A rejection is now dated as a saved record is, when it is judged:
`UnconfirmedClock.DoesNotDateAnUntimedRejection`.
