# An amendment from a slow clock changed an old bundle

**How it showed.** A bundle with late records failed `verify`, for good, once a COMTRADE file of its span had been added from a machine whose clock was two minutes slow.

**Who found it.** A tester.

**Cause.** A file's trigger shows in exports from the revision at which it was added, and that was read from the importer's clock.

**Fix.** That time is kept after the frontier of the sensor's groups, and so after every revision of it that is final.

**A bug of the fix.** It first went by the least frontier of all groups, and was also kept from being far past that. A second tester held another group back, and a right clock then changed a bundle.

**Test.** `test_a_file_changes_no_earlier_bundle`.

**Cost.** One more read for each sensor whose file has a trigger.
