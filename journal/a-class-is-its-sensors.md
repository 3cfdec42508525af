# A class is its sensors, and not its groups

**The problem.** A read of a class meant "the records in these groups". Its user means "these sensors". So each slow or failed move left something out in silence: a breaker that had changed class was in neither picture until it next reported, and records that were saved before the move were missing from the new class. `bugs/a-quiet-sensor-is-between-classes.md` has the three cases.

**The rule.** A change of class gets an instant, by the protocol that gives one to a change of name. A read has the sensors that are in the class at its instant, or at its span's end.

| Option | Why it was, or was not, taken |
|---|---|
| A sensor's class is fixed, and a change makes a successor | It deletes the most, but splits the sensor's history. |
| The instant is that of the move's note | A move that is stuck would still leave records out of the new class. |
| Each record is in the class that its sensor had at its stamp | A picture would still need a rule of its own, and a span would differ from `gaps` and from tags. |
| The change stands while a class is down, and gets its instant later | The readers of the healthy class would wait for the other. So the change is refused, as one of a name is. |
| A new field of the groups' settings tells readers of a change | Not needed. `omissions_version` already reaches every group and every answer. The price is that a whole picture needs the newer catalogue once, as after a retirement. |
| Always ask a moved sensor's former groups | The new class would depend on the old one for ever. |
| Any record in the new class shows that the old one is not needed | Wrong if records come out of order across the move: the old group may have a later one. So the new group also gives the last stamp that the sensor brought, from the note of its arrival. |
| Ask the old group for the read's own instant | A silent sensor from a class with a lateness of an hour would delay each picture by an hour. It is asked only up to its frontier, once that is past the move. |
| While a class is down, a trigger looks ahead in the others by the same rule | Tried: one sensor that had just come from that class held up all its new class's firings. So that look reads only the class's own groups, and logs only what is sure. |

**What it costs.** Nothing was timed. A reader that has seen a record of each member asks the same groups, once, as before. Its first read takes one more round trip if the class has a member from elsewhere. While such a member is silent, each picture takes two more. `gaps` and `extent` of a class with such a member need the old class.

**What it deleted.** A gateway kept a sensor's first records for up to 2 s, and held the new group's seal for them (`moves_first_until`).

**What is left.**
- A digest of a class is of its groups' records. It has no selection.
- A change of class that the directory has lost is taken back with the instant of its move, which may be a second from its own.
- A group lists only a sensor's last arrival. So a past picture of an earlier stay needs the other class too.
