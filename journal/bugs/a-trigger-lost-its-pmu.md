# A trigger lost its PMU when that changed its channels

**Who found it.** An independent test of devices.

**How it showed.** A trigger had `--sensors North`. The PMU got another channel and went on as `North~2`. The trigger never fired again, and nothing warned. So it was with `of("North")`, and with a sensor that had been renamed, whose successor takes the station's name.

**Cause.** A trigger selected sensors, while its user means devices.

**Fix.** A trigger's selection takes in the *kin* of each selected sensor (`directory/origins.cpp`): those of the same PMU or stream that ever had the same address and gateway, or that follow one another. `of()` has a reference for each, and all feed one result. The next sensor may be registered in any group, so a device's whole name no longer spares the trigger the other groups.

**Not taken.**
- Adding the glob `North~*`. Factory twins at other addresses have those names, and would fill the trigger. It also misses a renamed sensor's successor.
- Looking for new kin in the catalogue, and waiting for no other group. A sensor's first records can be older than the trigger's progress by the time that it is registered.

**What that broke.** An independent test showed that such a trigger no longer fired while an unrelated group was down, and fired as late as the slowest class. Now only its progress waits for those. A scout checks the sensors that are registered, and logs their firings ahead. Another showed that `NAME~sim` counted as kin of the real relay if it had that one's address, so a stream's kin now go by its own name in the frames. And two live PMUs of one name and IDCODE in one concentrator were taken for one. So a sensor's events count only if it was not in the selected sensor's last frame (`client/stand_ins.cpp`), and `of()` keeps to the named sensor while that reports. Once that has ended, `of()` can still take such a twin's value. The look at that last frame at first stopped the whole trigger if the frame was only in a tier that was down. Now the event then counts.

**Tests.** `test_triggers_and_devices.py`, `Kin.*`.

**Cost.** A trigger that names a device's sensor makes progress only with every group of its classes, as one with a glob does, and the retention waits for that. While those lag by over 0.5 s, its sensors are read twice, and a firing can be a second or two later.

## A namesake was taken for a successor

**How it showed.** Of two PMUs with one name and IDCODE, the first ended. `of("North")` then took the second's values, and a trigger fired falsely.

**Cause.** Kin were inferred from names, stations and IDCODEs, and two patches used timing to tell a namesake from a successor. Afterwards nothing tells them apart.

**Fix.** Only the gateway sees one sensor replace another, so it writes `follows_sensor`, and `with_kin` goes by that tag alone. The inference and `client/stand_ins.cpp` are gone. Two sensors that took turns and then come together get `beside_sensors`, which cuts the link.

**Not taken.** Tagging old successors at the upgrade would be the same guess.

**Tests.** `test_so_it_stays_once_the_first_has_gone`, `test_a_gateway_records_a_succession_only_where_it_can_tell`, `Kin.*`.

**Cost.** A successor that was made before 0.9.0 is not followed until the operator gives it the tag.

## A successor from before the tag

**How it showed.** Once triggers went by `follows_sensor` alone, one on `North` never fired again if a gateway of 0.8.0 had made `North~2`, and nothing said so.

**Fix.** A gateway tags such sensors if their records show that each began after the last had ended (`devices/past_successions.cpp`). Otherwise the watcher finds that its sensor has ended while a lookalike goes on, and `status` names the trigger (`frontend/triggers/unfollowed.cpp`).

**Not taken.** Tagging the sensor that a gateway writes at its start. The catalogue cannot tell a successor from a namesake whose neighbour has gone, so that would bring back false firings.

**Cost.** A trigger on one of two namesakes reads three pictures every 3 s. Faults between the nodes' upgrade and the tag do not fire, though `status` warns meanwhile and for an hour after.
