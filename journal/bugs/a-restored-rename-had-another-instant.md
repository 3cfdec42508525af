# A restored rename had another instant

**How it showed.** The directory paused during a rename, and a backup ran. At its cut the source named the sensor `s2`, and the restored cluster `s1`.

**Who found it.** A tester.

**Cause.** The group had heard of the change, and the directory had not yet logged when it took effect. The restored directory chose that for itself.

**Fix.** `backup` waits for a catalogue that has the instant of every change which a copied group has heard of.

**Test.** `test_a_rename_that_the_directory_stalls_in_has_one_instant`. It tries a narrow window thirty times.

**Cost.** It exits 5 if that takes 20 s.
