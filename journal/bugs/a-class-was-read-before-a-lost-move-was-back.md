# A class was read before a lost move was back

**Who found it.** A reading of what [the earlier fix](a-lost-move-made-pictures-smaller.md) had left.

**How it showed.** The directory was put back from before a change of class, while one group of the dataset was down. Reads of the new class by glob left the sensor out, and exited 0, for the whole outage.

**Cause.** The move had raised the new group's version of the labels, which tells readers that their catalogue is too old. But readers compared it only with the version of the dataset's settings, which the directory raises as soon as it sees a loss. The directory then even lowered the group's version.

**Fix.** A read of a class compares each group's version with the catalogue's for that very group. In a dataset with classes the directory never lowers a group's version, and raises the catalogue's only once every lost move is back. Until then it refuses any change of labels that would raise it.

**Other ways.** The reader could ask the class for every matching sensor that the catalogue puts elsewhere. That needs no trust, but costs up to 40,000 ids to each group for each picture.

**What was left.** If the new class was down too, a change of labels [used the lost version again](a-lost-move-stayed-hidden.md).

**Test.** `test_a_class_is_refused_until_a_lost_move_to_it_is_back`.

**Cost.** After the directory has lost a change of class or labels, and until every group of the dataset has answered, a read of that class by name, tag or channel exits 5, and so does a change of labels. `late --class` with a selection takes one more round trip.
