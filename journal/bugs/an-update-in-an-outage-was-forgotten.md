# A sensor's new tags were forgotten if the directory was down

**Who found it.** An independent test of devices. Release 0.7.0 has it too.

**How it showed.** A reload gave a device a new address and tags during an outage of the directory. Long after, `sensors` still had the old ones. A PMU that went back to an earlier sensor then got no tag `returns`, so retiring that sensor did not stop its recording.

**Cause.** A known sensor is admitted at once, and its update is registered afterwards. If that failed, the next step passed over the route, since it was admitted.

**Fix.** The gateway keeps such updates, and registers them once the directory answers. It leaves a sensor that has since been renamed, retired or heard elsewhere.

**Not taken.** Choosing again for the route. Its tags depend on what had just ended when it was admitted.

**Test.** `test_a_new_tag_is_registered_once_the_directory_is_back`.

**Cost.** One brief wait for the directory each second, while it is down and an update is owed.
