# An idle script's record was late after its sensor had moved

**Who found it.** An independent test of the core.

**How it showed.** A relay's script was idle while `sensors --move-to-class` moved its sensor to a group of rising sensors. Five seconds later its next record, 30 ms old, was `late`.

**Cause.** An idle script has let go of its sensors, so another writer carries the move out. The script held only the old group's frontier, and followed the note only with its next record.

**Fix.** While the catalogue gives such a sensor another group, the script holds that group's frontier too, by that group's lateness. Once a record comes, it guards that seal as a new writer would.

**Not taken.** Waking the script, so that it follows the move at once. It would claim the sensor for a second, and another script's records would be refused meanwhile.

**What remains.** The script learns of the move from the catalogue, up to a second later. A record that is timed before then can still be `late`.

**Tests.** `IdleScriptsMovedSensor`.

**Cost.** Until its next record, both groups wait out the lateness for the script.
