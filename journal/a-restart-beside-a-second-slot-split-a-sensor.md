# A restart beside a second slot split a sensor

**How it showed.** Two gateways heard one PMU, as while one replaces the other, and the second had tagged the sensor as its own. The first was restarted in an outage. It came back with `P0~2`, and every frame was then stored twice.

**Who found it.** A tester.

**Cause.** The first gateway looked for the second's records of one second, to compare them with its frames. But it held the sensor itself, for its spool's records, so the second could only log them as late. No evidence meant a twin.

**Fix.** A gateway that holds the sensor itself also compares the late log, and gives the other ten seconds to write it.

**Wrong guess.** That was not enough after a longer outage: it had asked who writes the sensor while the nodes were still out, and took their silence for "a stranger". It now compares only once a replica has said.

**Not taken.** Trusting the spool's records as proof. A machine may be taken to another substation with its spool, and a wrong sensor is worse than a second one.

**Test.** `test_a_restart_in_an_outage_does_not_split_the_sensor`.

**Cost.** Such a machine's twin gets its sensor ten seconds later, and its frames of that time are `late`.
