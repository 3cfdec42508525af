# A sensor that the directory lost passed its records to the next

**How it showed.** The directory was forced to go on from a disk that had missed a registration, while the sensor's group was
whole. The next new sensor got the same id, and showed the old one's records as its own.

**Cause.** Sensor ids are counted by the catalogue, and nothing compared it with what the groups hold.

**Fix.** `recover --trust-disks` ends by reading each live group's picture and claims. Each id past the catalogue's becomes a
retired sensor `lost-ID`, with the layout of its records, in the group that has them. The id of a lost group needs nothing: a
new dataset that gets it is of another life, and is refused by name.

**Test.** `test_a_sensor_that_the_directory_lost_passes_its_records_to_no_other`.

**Cost.** One picture of each live group in that command.

**What failed.** A writer that registers a sensor between the directory's return and the command's end can still take such an
id, as can an import into an open archive.
