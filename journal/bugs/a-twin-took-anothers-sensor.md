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

## Pairs

**How it showed.** A pair's default slot could not have a machine's name, so two substations' pairs with the same addresses were
one slot. One wrote, the other stood by, and a takeover put its values in the first one's sensor.

**Fix.** A pair must be given a `slot`. The error names the former default, under which a pair goes on as it was. A file also keeps
the sensors of its former slots, which let a substation that was given a new one take the sensor all the same. So while another
gateway writes under a former slot, their values are compared first.

**Considered.** Comparing values in place of a `slot`. It shows nothing while the partner is down, which is when a pair matters, and
two pairs under one slot still share a stream. Sparing pairs that have already run would have left just those mixed.

**Tests.** `test_a_pair_needs_a_slot`, `test_a_former_slot_gives_no_sensor_that_another_substation_writes_under_it`,
`test_a_standby_does_not_join_another_substations_gateway`, `test_a_pair_that_changes_its_slot_in_turn_keeps_its_sensor_and_every_frame`.

**Cost.** A pair with no `slot` no longer starts. Gateways that are given one slot, or lone ones whose machines have the same
name and whose devices the same addresses, are still taken at their word.
