# A restart beside a second slot split a sensor

**How it showed.** Two gateways heard one PMU, as while one replaces the other, and the second had tagged the sensor as its own. The first was restarted in an outage. It came back with `P0~2`, and every frame was then stored twice.

**Who found it.** A tester.

**Cause.** The first gateway looked for the second's records of one second, to compare them with its frames. But it held the sensor itself, for its spool's records, so the second could only log them as late. No evidence meant a twin.

**Fix.** A gateway that holds the sensor itself also compares the late log, and gives the other four seconds to write it.

**Wrong guess.** That was not enough after a longer outage: it had asked who writes the sensor while the nodes were still out, and took their silence for "a stranger". It now compares only once a replica has said.

**Not taken.** Trusting the spool's records as proof. A machine may be taken to another substation with its spool, and a wrong sensor is worse than a second one.

**Test.** `test_a_restart_in_an_outage_does_not_split_the_sensor`.

**Cost.** If the other gateway has stopped, or the device is a twin, it gets its sensor four seconds later, and its frames of that time are `late`. That was ten at first, which a second tester found dear.
Waiting only for a gateway that has a stream in the group was tried too, but one that is waiting for its sensor has none, and the sensor was split again.

**What is left.** If the second gateway has come and gone, the sensor keeps its tag, and the first takes it for a twin's at its next start (`test_nor_does_one_after_the_other_has_gone`, expected to fail). `formerly` tells it otherwise.
