# Four limits, looked at again

**Who found them.** A reading of the limits and the promises, for bugs that were listed as something else.

| Case | Outcome |
|---|---|
| All of a group's machines, and every client, boot with one wrong time ahead. | Not fixed. Every disk and message is as after a real outage of that length, from which the group must go on. Once it has, those instants are stable, and to take a record beneath them would change an answer. `test_records_are_taken_once_the_clocks_are_right_again` is expected to fail. |
| Two disks of a group go bad, and one of them is rolled back; or a note is put back with its disk. | Not fixed. The group is then exactly as it once was, and only the third disk knew better. The case of an image from before two replacements [is fixed](an-old-disk-revived-a-roster.md), since other nodes know. |
| A writer seeks two batches with one checksum, or splits a stream beside an old disk. | Not fixed, and not tried. It takes a hostile or faulty writer with a valid credential. A sum that withstands one would need wider rows and bases, and a cryptographic hash of every batch on every replica. |
| A node of 0.6.0 that is down escapes the check when a class is made. | Fixed for the directory's replicas, which would drop the class as its writer: each must answer, or be known to a peer as of this release (`test_no_class_is_made_beside_a_directory_replica_of_an_unknown_release`). Nothing records the release of any other node, and to refuse for each dead spare would hit plain use. |
