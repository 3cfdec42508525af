# A stale catalogue denied a sensor

**How it showed.** Audit seed 6107441. With the directory out, `rejected` raised `NotFound` for a sensor whose first record had just been told `late`.
A pattern left that sensor out in silence, a name that had been changed still selected its sensor, and a list of sensors lacked the new one.

**Who found it.** The independent promise check; the other three cases, a reading of the code.

**Cause.** Final reads have the groups judge the reader's catalogue. Reads of rejections, and lists of sensors, went on with the old one when its refresh failed.

**Fix.** They too ask the groups when the directory is silent. A list of sensors uses the same check as a picture. For a pattern, all rejections of the span
are read first, and one of an unknown sensor makes the read `unavailable`; so does a name that the old catalogue lacks.

A notice would have been cheaper, but none names a sensor that has only `future` entries. Refusing every pattern would have stopped readers that lack nothing.

A list of sensors can still lack one with no stable record, of which no group need know. Refusing every list would stop a running console and `publish`.

**Tests.** `test_stale_catalogue.py`.

**Cost.** Only while the directory is silent: a pattern reads the span's whole late log once, and sensors are not listed if a group is silent too.
