# A gateway's reload undid a rename

**Who found it.** An independent test of devices.

**How it showed.** A gateway reloaded a changed tag just as its sensor was renamed. A second sensor appeared under the old name, and after the next restart the renamed one got no more records.

**Cause.** A gateway updates a sensor by registering its name in the catalogue that it last read. The directory took a name that was free by then for a new sensor. Had the name passed to another sensor, that one would have got the tags.

**Fix.** A gateway's registration says which version of the names it went by. The directory refuses it if a sensor has since been renamed from or to one of its names, and the gateway reads the catalogue and tries again. The tags that mark values in doubt go the same way.

**Test.** `LabelChanges.RefuseARegistrationThatWentByTheOldNames`.

**Cost.** One more field at the end of a registration. A directory of 0.7.0 ignores it, and so still has the race.
