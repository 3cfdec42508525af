# A second slot took a sensor's tag, and the first then split it

**How it showed.** Two gateways heard one PMU. The second compared values, and tagged the sensor as its own while the first was still the writer. After a restart the first was
a stranger to its sensor. It could prove nothing, since the second was not storing, so it made `North~2`. An [earlier attempt](a-restart-beside-a-second-slot-split-a-sensor.md) waited for evidence, and was undone.

**Not taken: tag a sensor only once it is held.** That moves the fault to the other gateway: one that has taken over and is killed before it registers is then the stranger, and so is the
first when the two take turns. And the changed tag is what tells a gateway to let go of a sensor that only its spool holds.

**Fix.** The comparison had proved that both gateways hear one device, and that proof was thrown away. It is now kept in the tag `also_heard_by`. A gateway that is listed there is treated
as one with a former slot: it goes on, unless the present gateway is storing other values. A move by `formerly` clears the list, since the device has left those gateways.

**Cost.** One more tag on such sensors. `gateway` names the latest to lay claim, which may still be waiting to write. A gateway of 0.6.0 does not read the tag.

**Tests.** `tests/system/test_two_slots.py`.
