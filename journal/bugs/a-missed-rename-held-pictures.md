# A script that missed a rename held pictures for 10 s

**Who found it.** A review of [the fix for old names](a-running-script-kept-its-old-names.md), which brought it in.

**How it showed.** Any sensor was renamed or tagged, and the directory went out of reach before a script's next fetch. All the script's records waited. Timed ones stopped every picture for 10 s, and were then `late`.

**Cause.** A group showed only that some label had changed, so the script had to doubt all its names.

**Fix.** A dataset's settings list the last 64 names that have passed to another sensor, each as a checksum with its former sensor. A script that uses none of those goes on.
One that does waits for the catalogue while it is in touch, which is 1.2 s at most. It then refuses that sensor's records, as it would have done later, and goes on with the rest.

**Not taken.** Giving up the stream at once frees the pictures, but makes the records late. One version number for all reuses of names would still stop a script for another's sensor.

**What remains.** The script still waits if it has missed more than the list holds, if a node of 0.7.0 has dropped the list, or if it has never reached the directory and a sensor has been retired since its catalogue.

**What the fix broke.** An independent test gave a name away and back, unseen by a script. With the directory down, its sound records by that name were `invalid`, where they used to wait.
The list now loses the entry of a sensor that takes its name back. `test_a_script_goes_on_by_a_name_that_has_come_back` shows it.

**Tests.** `test_a_script_that_missed_a_change_of_names_goes_on_without_the_directory`. `test_a_script_that_missed_very_many_names_holds_no_frontier_for_long` is expected to fail.

**Cost.** A config grows by 25 bytes, and by 24 for each listed name.
