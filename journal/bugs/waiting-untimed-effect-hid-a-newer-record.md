# An untimed effect that waited hid its sensor's newer record

**Who found it.** An independent test on real processes.

**How it showed.** A writer with no spool appended an effect with no time, whose cause's group was paused, and 30 ms later a timed record of the same sensor. Both were saved, and pictures showed the effect's value until the sensor reported again.

**Cause.** With no spool, an untimed record took the clock's time when its wait ended. The timed record behind it, with an automatic key, then kept its own earlier time. Any untimed record in a sensor's line did the same, whatever the line waited for.

**Fix.** Such a record is dated before the timed records that wait behind it, though not before it came. If its cause lifts it past them, the lift is noted as any other, and they follow it.

**Test.** `AnUntimedEffectThatWaits.HidesNoNewerRecordOfItsSensor`.

**Cost.** One look-up of the sensor's line for each untimed record.
