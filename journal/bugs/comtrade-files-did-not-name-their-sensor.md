# COMTRADE files did not name their sensor

**Who found it.** An independent test of exports.

**How it showed.** A bay's breaker, isolator and earth switch gave three records that could not be told apart.

**Cause.** A tag `station` takes the place of the sensor's name in the `.cfg`, and file names are cut to 100 characters.

**Fix.** The `.hdr` then names the sensor. `bundle.json` says so, so that older bundles still verify.

**Test.** `test_each_record_names_its_sensor`.

**Cost.** Release 0.10.0 calls such a bundle a mismatch.
