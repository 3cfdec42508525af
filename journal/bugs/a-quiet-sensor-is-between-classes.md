# A quiet sensor is in neither class's picture, and first records can stay behind

Both are open.

**Who found them.** A reading of the stated limits against the promises.

## In neither picture

**Cause.** A class's picture is made of what its own groups hold, so that it waits for no other class. After a move, the new class's groups hold the same bytes whatever the sensor's last value was. The old class's hold the same bytes whether or not it has reported since. So with what is stored today, no rule can put it in just one picture.

These were weighed against the code, and none was built.

| Way | What it breaks |
|---|---|
| The new class's reader fetches the last record from the old class | Its pictures wait for the old class, and fail while that is down, for as long as one moved sensor is quiet. |
| The old class keeps the sensor until it reports | It cannot tell when that is, without waiting for the new class. |
| The move waits for the sensor's next record | The command could not see it through, and that record would need the old class to be up. |
| The note of arrival carries the last record | Nothing in principle. But every base, backup and snapshot must keep a row that no range or digest has. Nodes and readers of 0.7.0 would give other bytes for the same final picture, and nothing can hold a reader to a release. |

**Test.** `test_a_silent_sensor_is_in_one_classs_picture_after_its_move` is expected to fail.

## First records in the old class

**Cause.** A move's instant is above the old class's seal, and the new class takes only records past that instant. While the new class is down, a timed record can therefore hold the old class's pictures, become `late`, or be saved in the old class. Only the last loses nothing and stops nothing.

**Test.** `ClassChange.FirstRecordsAreInTheNewClassThoughItWasDown` is expected to fail.
