# A twin took another substation's sensor

**How it showed.** Two substations had the same private address and a PMU with the factory's station and id. The second gateway
first started while the first was down, and one sensor then held both. With default slots, its start made the first exit.

**Cause.** A comparison that found nothing stored took that for a move. And a lone gateway's default slot followed from its
addresses alone.

**Fix.** A sensor goes to another gateway only with `formerly`, or if both store the same values and those vary. `formerly` no longer
outranks a gateway's own sensor, and picks none of several twins without a `name`. A lone gateway's default slot has its machine's name.

**Tests.** `test_a_twin_is_not_taken_for_a_device_that_moved`, `test_twins_with_default_slots_both_run`,
`test_twins_of_one_address_keep_their_own_sensors`. Two tests that moved a device with no evidence now give `formerly`.

**Cost.** A move to another gateway needs `formerly`. A gateway whose machine's name changes at each start needs a `slot`.
Its spool is taken over as after any change of slot.
