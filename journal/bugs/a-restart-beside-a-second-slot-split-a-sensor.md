# A restart beside a second slot split a sensor

**How it showed.** Two gateways heard one PMU, as while one replaces the other, and the second had tagged the sensor as its own. The first was restarted in an outage. It came back with `P0~2`, and every frame was then stored twice.

**Who found it.** A tester.

**Cause.** The first gateway looked for the second's records of one second, to compare them with its frames. But it held the sensor itself, for its spool's records, so the second could only log them as late. No evidence meant a twin.

**A fix that was undone.** A gateway that held the sensor itself also compared the late log, and gave the other ten seconds to write it. That mended this case, once it also waited for a replica to say who the writer was.
But a second tester stopped the other gateway, or restarted both. Then it waited in vain, eleven seconds of on-time frames were `late`, and the sensor was split all the same. Waiting only for a gateway with a stream in the group
split it again, since one that is waiting for its sensor has none. A split loses no frame from the final record, so it is the lesser harm.

**Not taken.** Trusting the spool's records as proof. A machine may be taken to another substation with its spool, and a wrong sensor is worse than a second one.

**Still open.** Both tests of `tests/system/test_two_slots.py` are expected to fail. In the second, the other gateway has come and gone, and left its tag.
