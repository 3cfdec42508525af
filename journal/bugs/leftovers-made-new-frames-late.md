# A spool's leftovers made new frames late

**How it showed.** A gateway restarted with records in its spool. The first frames that it then heard were on time, and went to the late log.

**Who found it.** The audit, with seed 756207.

**Cause.** Leftovers open streams at once, and their sensors count as released, since no source may ever take them on. A released sensor holds no seal,
so the seal ran up to the clock. Meanwhile the devices' frames waited on their routes to be admitted.

**Fix.** For a grace after a start with leftovers, a group's seal stands while it has a released sensor. That is what the dead run's stream would have got,
had there been no leftovers. For five seconds, by when every device that answers is admitted, the seal also waits out `lateness` for such sensors.

**Tests.** `Leftovers.*`.

**Cost.** If a sensor of the leftovers does not come back, such a start stalls its group for 500 ms.
