# Half an import was restored as whole

**How it showed.** An import into an open archive began during a backup, and was killed. The original refused `dataset
finish`. The restored archive finished, with a quarter of the rows.

**Cause.** The catalogue is taken before an archive's rows, so that it calls no import saved whose rows are missing. It then
lacked the note of an import that began later, while the copy had some of its rows.

**Fix.** The catalogue is fetched again after the rows. If an archive has a new note or state, the copy goes on from that
catalogue, and is checked again.

**Test.** `test_half_an_import_is_not_restored_as_whole`.

**Cost.** A backup waits for a moment in which no new import begins.
