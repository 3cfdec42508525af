# A pattern was `lost` at instants before the lost sensor's first record

After the directory had lost a sensor, a read by pattern was refused if a group's newest sensor was that one. But a group names its newest sensor as of its last checkpoint, which may be long after the instant. So the refusal depended on when checkpoints were made, and showed once they came sooner.

The newest sensor now only shows that there may be a loss. The reader then asks for the lost sensors at the instant itself, and refuses only if one has a record. `test_a_lost_sensor_that_changed_class_changes_no_picture` failed in 30 runs of 30 without this.
