# A sensor that the directory lost passed its records to the next

**How it showed.** The directory was forced to go on from a disk that had missed a registration, or was put back from a copy,
while the sensor's group was whole. The next new sensor got the same id, and showed the old one's records as its own.

**Cause.** Sensor ids are counted by the catalogue, and nothing compared it with what the groups hold.

**Fix.** A config keeps the highest id that was ever claimed, and the directory's writer refuses to give that or a lower one
out. `recover --trust-disks` ends by reading each live group's picture. Each id past the catalogue's becomes a retired sensor
`lost-ID`, with the layout of its records, in the group that has them. The id of a lost group needs nothing: a new dataset
that gets it is of another life, and is refused by name.

**Test.** `test_a_sensor_that_the_directory_lost_passes_its_records_to_no_other` and
`test_a_directory_that_is_put_back_gives_out_no_id_again`.

**Cost.** Eight bytes in a config. A new writer of the directory holds a registration for up to 500 ms while a group of that
dataset has not answered.

**What failed.** A group that is wholly down just then cannot tell, and registrations go on without it, since they must not
depend on every group.
