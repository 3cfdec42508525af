# A script's seal passed a record whose sensor it was taking on (fixed in part)

**How it showed.** A running script gave an on-time record of a new sensor while the directory was out, and it was `late`. From Python so was the first record of a known sensor, if its group was out.

**Who found it.** A tester found the first, and a reading of the code the second.

**Cause.** The record waited outside the gateway, for its sensor's id or claim. The gateway knew nothing of it and sealed on. The new sensor could also be placed in a group where the script had no stream.

**Fix.** Such a record now holds its script's seals beneath its time, if it was on time when it came. A script's new sensor is placed in a group that it writes already, if that has room.

**Tests.** `test_a_line_of_a_new_sensor_is_saved_through_an_outage`, `test_a_new_sensors_line_is_saved_through_an_outage_of_the_directory_alone`, `test_a_sensors_first_timed_record_is_saved_through_an_outage`, `AWithheldRecord.*`.

**Cost.** Pictures wait for a registration that outlasts `lateness`, and so for an outage of the directory, until the script's patience ends. We had turned the fix down for that. But P10 asks for it, and only
an on-time record of a running script causes it.

**A mistake on the way.** At first the seal was held while the script waited to be denied a sensor, too. A rival counts as alive only while the frontier keeps up, so that could have lasted the whole patience.

**Left.** [A group where the script has no stream](a-first-record-in-an-outage.md).

**The fix was undone.** A tester found that `append_many` then held the seals for a whole backlog, and that the record was still late for a script that had been denied another
sensor, or had given only untimed lines. On a quiet machine its own test, with only the directory paused, failed 30 times of 30; that was not traced. It also made every picture
wait for an outage of the directory. Those are worse than a record in the late log, so the tests named above are gone, and
the bug was open again.

**A second look.** That test did not pause the directory alone. Its sensor was to move out of the group on the directory's nodes, and a script takes a `lateness` to carry that out. On a quiet machine
the pause came first, so the script's own group was out, in the middle of a move. We saw that in simulated time, but did not build the old fix again, so how it made the record late is not known.
We made no second attempt. Any hold that outlasts an outage of the directory stops every picture for as long, and one that does not leaves the record late.

**Today.** A script's record of a new sensor is saved unless its instant is read during the outage (`test_a_new_sensors_record_is_saved_through_an_outage_of_the_directory`, `test_a_new_sensors_record_stops_no_picture_in_an_outage_of_the_directory`). A new device's frames are still late, and `test_a_new_devices_frames_are_saved_through_an_outage_of_the_directory` is expected to fail.
