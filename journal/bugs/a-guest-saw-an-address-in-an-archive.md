# A guest saw a device's address in an archive

**How it showed.** An archive was imported from `range --format csv` of a PMU. A guest's `sensors` there had the tag `device=tcp://...`, which the live dataset hides.

**Who found it.** An independent test of the clients.

**Cause.** An archive's `device` was taken for a recorder's name. But an import keeps the tags that its file has.

**Fix.** A guest sees that tag in no dataset.

**Not taken.** Hiding only what looks like an address. A host name looks like a recorder's.

**Test.** `test_rights.py::test_nor_in_an_archive_of_a_live_sensor`.

**Cost.** A guest no longer sees a COMTRADE recorder's name as a tag.
