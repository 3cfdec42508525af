# A reused name was two sensors' at one instant

**How it showed.** `a` was renamed, and a new `a` saved an on-time record with a time just before the rename. The picture there had two rows named `a`, and `--sensors a` gave only one.

**Who found it.** A tester.

**Cause.** A sensor bore its first name back to the start, even where another had had it. Only a rename waited for the name to be free.

**Fix.** The directory logs with a new sensor the instant up to which its name was another's. Until then it is named as `NAME~id7`: a tester showed that `NAME~7` can be a twin's. Its registration waits until the rename has an instant.

Two other ways were dropped. Selecting both by the one name could change an answer already given, as the new sensor's group may lag. Making the registration wait for the frontier could take as long as `lateness`, and late records would still collide.

**Test.** `test_a_name_that_is_used_again_is_one_sensors_at_each_instant`, and `LabelChanges.GiveAReusedNameToOneSensorAtEachInstant`.

**Cost.** One more field in the directory's log, which earlier releases skip. Sensors that they registered keep their names, so no past answer changes. A freed name cannot be registered while the old sensor's group is down and has not heard of the rename.
