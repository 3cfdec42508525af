# A full script took itself for idle

**Who found it.** The simulation, in one seed of a build that drew its numbers differently.

**How it showed.** An on-time record was `late` (P10), over a second after every fault had ended.

**Cause.** The first guess was the record's tracked clock. But one group was still waiting out a term's timeout, so the script's buffer was full, and it read nothing. After a second with no record for another group, it let go of its sensors there. A second gateway that heard the same sensor took it, and logged as late a record that the script had yet to read. With no rival the same happens to a script that has given only untimed records, since it closes its stream.

**Fix.** A script does not fall idle in any group while it is too full to read.

**Cost.** It keeps its sensors for that long.

**Test.** `ScriptThatIsFull.DoesNotTakeItselfForIdleInAGroupWhoseRecordsAreUnread`. The simulation's scripts now also have a caller that is blocked, and that keeps records out of their sight.
