# One sensor stopped a trigger for all

**Found by** an independent test of triggers.

**How it showed.** A trigger derived `P`. A meter with a stored `P` began to report, and nothing fired again. A PMU with a phasor where the condition had a number did the same.

**Cause.** The watcher read all sensors as one. A clash in one of them failed the read, and the watcher tried the same span for ever.

**Fix.** A trigger's read leaves such a sensor out, and `status` names it. Each error code now has an outcome of its own in `Watcher::meet`.

**On the way.** The faults of a sensor that is left out are not held.

**Tests.** Two more ways for one sensor to silence a trigger turned up. A channel `v_to_v` turned the product `v*v` into a glob for everyone, so a trigger now watches both meanings. And renaming the sensor of an `of()` made the condition fit nobody from the next restart on, so a name that no sensor has now stands for the last that had it.
Leaving misfits out of ordinary reads too was rejected: a table would silently lack a sensor.

**Cost.** The first three of `test_triggers_miss_nothing.py`.
