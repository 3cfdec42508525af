# A quiet sensor was in neither class's picture, and first records stayed behind

**Who found them.** A reading of the stated limits against the promises.

**How they showed.**
- A sensor that had changed class was in neither class's picture until it reported.
- If the new class was down for 2 s, a writer's first records were saved in the old class, and a read of the new one lacked them.
- So were all the records of a gateway with no spool, after a race with an idle script.

**Cause.** A read of a class was made of what its own groups held.

**Fix.** [The catalogue says which sensors a class has](../a-class-is-its-sensors.md) at each instant, and the read finds their records wherever they lie. That had been turned down because the new class then depends on the old one while a moved sensor is quiet. To wait is better than to leave a breaker out.

The gateway with no spool still writes to the old group until it restarts. Reads of the new class have its records, and wait for the old class meanwhile.

**Tests.** `test_a_silent_sensor_is_in_one_classs_picture_after_its_move`, `test_class_members.py`, `ClassChange.*`, `AScriptThatFallsIdleInAMove.LeavesItToAGatewayWithNoSpool`, and the simulator's readers.
