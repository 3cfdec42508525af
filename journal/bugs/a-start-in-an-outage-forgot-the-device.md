# A gateway that started in an outage forgot its device's host and scales

**How it showed.** With the nodes paused, a restarted gateway read 281 frames by a CFG-2, and put 7 for 70 in a new sensor. And if a stray host was heard first,
the true one's frames were refused for the whole outage.

**Who found it.** A tester.

**Cause.** Only the catalogue was asked which device needs a CFG-3, and which host had sent before. The spool had both, in `configurations`.

**Fix.** The gateway waits for a CFG-3 if the last configuration in its spool was one with scales. And it turns to the last run's host, if that is heard within 2 s of another.

**Tests.** `Changes.ACfg2SettlesNothingIfTheLastRunHadScalesOfACfg3`, `test_a_stray_host_shuts_no_device_out_of_a_start_in_an_outage`.

**Cost.** A device that has stopped giving a CFG-3 is held for 65 s at one more start after its sensor is retired.

**What remains.** If a stray is heard first, frames that the last run left awaiting a configuration are dropped, and counted.
