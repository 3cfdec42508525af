# A device that only the standby heard

**How it showed.** Each of a pair had its own connection to a PMU, and the writer's died. From then on every frame that the standby
heard on time was late, for as long as both ran.

**Cause.** A standby took over only from silence, or from a writer that had never taken the sensor on.

**Fix.** The standby notes the sensors of which it logs every on-time record for a second. It then listens for another second, to count
the writer's sensors that it lacks itself, and takes over if those are fewer. Otherwise they may be silent for both, so it tries once
in ten minutes, and the other takes the group back by the same rule if it hears more.

At first the replaced gateway came back at each 10 ms stall of the other, and a busy machine failed the test. It now waits longer until it has
heard each sensor again.

**Tests.** `relief_test.cpp`, `test_a_standby_takes_over_a_device_that_only_it_hears`.

**Cost.** About two seconds of that device's frames are still late. A group has one writer, so if each gateway hears a device that
the other lacks, one's stay late, and each try makes two seconds of the other's late.

**Considered.** Having the writer give up a silent device. A stream keeps its claims until it closes, so every outage of any device would
have cost both gateways a restart.
