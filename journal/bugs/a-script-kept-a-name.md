# A running script wrote a name's former sensor

**How it showed.** A tester renamed `r`, retired it and declared a new `r`. A `write` or a Python writer that had been running went on saving `r` into the retired sensor.

**Cause.** Both looked a name up once.

**Fix.** A name is looked up again in each new catalogue, and passes to another sensor that has it. While none has, it follows the renamed one, as before.

**Test.** `test_a_name_follows_its_sensor_until_another_has_it`.

**Cost.** A look-up for each line of `write`, and one call for each `append`. A writer's catalogue can be a second old, and for that long it still writes the former sensor.

A second tester declared the freed name within that second, which did nothing. Python's `declare` of a name that the writer has used now fetches the catalogue first.
