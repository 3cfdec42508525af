# A trigger lost its relay a second after following it

**Who found it.** An independent test of [the fix that makes triggers follow a device](a-trigger-lost-its-pmu.md).

**How it showed.** After a GOOSE publisher gained an entry, a trigger with `of()` that relay fired for 1 of 12 faults.

**Cause.** `of()` took whichever of the device's sensors had reported last. The former sensor gets its record of silence when its last frame's lifetime is up, which is after the next has begun.

**Fix.** A record that is wholly bad replaces only its own sensor's value.

**Test.** `test_the_former_sensors_silence_does_not_hide_the_next`.

**Cost.** None.
