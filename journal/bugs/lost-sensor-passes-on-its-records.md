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

**Cost.** Eight bytes in a config.

## While the group was down

The first fix waited 500 ms for a silent group, and then gave ids out without it. It also took the word of one replica, which may
have missed the claim, and it knew nothing of a sensor that had only late records, or only records in a spool.

Now a writer of the directory gives no new id until a majority of intact replicas of each of the dataset's groups has answered it.
The directory tells every replica the count of sensors, and each term keeps that. `recover` also reads the late log for a lost
sensor's layout: a stand-in with the wrong one made `late` fail for good.

**Tests.** `tests/system/test_directory_losses.py`.

**Cost.** If the directory changes its writer while a group has no majority, that dataset takes no new sensor until the group is
back. Its frontier is stalled then anyway. Sensors that exist are not affected, and `gateway` keeps a new device's frames on disk.

**What would not do.** Waiting only after a forced recovery: a directory that was put back whole looks like one after a power loss.

**What is left.** A group keeps the count on disk only from its next term. If the directory loses a sensor that has never been
claimed, and every node of the dataset restarts before any term, nobody knows of it.
