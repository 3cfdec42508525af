# A standby that had lost a device took over at a short stall

**How it showed.** `test_a_standby_takes_over_a_device_that_only_it_hears` failed now and then on a busy machine: some seconds of a device's frames were late.

**Who found it.** CI showed it, and a reading of the code found the cause, which a unit test then reproduced.

**Cause.** A standby held back only if it had not heard a sensor *since it was replaced*. If a stall had swapped the two before the link was cut,
the standby had heard the device since, and lost it afterwards. It then took over at the writer's next 10 ms stall, and the device's frames
were late for the seconds that the other needs to take the group back.

**Fix.** A standby waits the whole grace whenever a sensor of 1 Hz or more is 200 ms overdue for it, whatever came before. It reads that from the sensors' clocks,
so the list of sensors to hear again is gone.

**What failed.** Looking only every 100 ms kept a standby that had just started patient for too long, and `SplitMove` stalled. While one is overdue it now looks at each frontier.

**Tests.** `Deafness.AStandbyThatHasLostASensorDoesNotTakeOverAtAShortStall`, and the two after it.

**Cost.** A standby cannot tell a dead device from one that only the writer hears. So while any device of a group is down, the death of its writer stalls reads for 500 ms and not about 30.
