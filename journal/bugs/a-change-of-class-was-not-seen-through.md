# A change of class was reported before it was made

**Who found it.** The audit of upgrades, an independent test of classes, and a test of CI that had been given retries.

**How it showed.** `sensors --move-to-class` exited 0, and later records were saved in the old class: for a second beside a running writer, for good beside a script of 0.6.0, and until the next writer if a group had stalled for half a second. A pair also saved its first records in the old class.

**Cause.** The command never checked. It acted as the writer of idle sensors for half a second, and left the rest. One of a pair was excepted from the rule that first records wait for the move.

**Fix.** The command follows the notes of the moves in the groups, as a writer would, until each sensor is in its class. It moves idle sensors 2,048 at a time, and only to a group that answers: an independent test found that its claim otherwise made the real writer's records `invalid`. After 10 s with no progress it exits 5, and names the group or writer that is in the way. A batch takes at most 1,024 notes. A pair's first records wait as any others do.

**Cost.** The command takes up to a second more beside a running writer. 20,000 idle sensors took 2.5 s each way on three shared cores.

**Tests.** `test_move_outcomes.py`, `test_a_sensor_with_no_writer_has_its_next_record_in_its_new_class` without its retries, `ClassChange.*` and `PairThatStartsTogether.*`.

**A failed attempt.** An earlier version went by the streams' claims, which a stream keeps after a move. It also adopted all the sensors at once, again and again, and their notes made a batch that no replica would take.

**What is left.** A script of 0.6.0 cannot be made to move a sensor to a quicker class: the fault is in its own code, so the command can only say so. If the new class is down for over 2 s, first records are still saved in the old one. To wait longer would stop that class's pictures for another class's outage.
