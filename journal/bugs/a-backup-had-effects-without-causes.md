# A backup had effects without their causes

**How it showed.** A script wrote a chain across the two groups of an open archive during `backup`. Restored and finished, the archive had up to ten effects whose causes it lacked.

**Who found it.** A tester.

**Cause.** An archive has no frontier, and each group was copied at its own moment. A sensor that was registered meanwhile was missing from the catalogue, too.

**Fix.** The groups are copied again until a pass adds nothing but imports, which have no causes. A new sensor has the archive copied again, as a new import does.
Cutting the copies back to a whole state would need causes or times in the log, and an archive's has neither.

**Test.** `test_an_open_archives_backup_has_the_cause_of_each_effect`.

**Cost.** `backup` exits 5 if scripts write to an open archive of several groups for 20 s with no pause.
