# A lost change of class stayed lost, or a rename hid it

**Who found it.** An independent test of the core, and a reading of what [an earlier fix](a-class-was-read-before-a-lost-move-was-back.md) had left.

**How it showed.** The directory was put back from before a change of class. Reads of the new class lacked the sensor, and exited 0:

1. For good, if the move was not yet stable in the old class.
2. Until every group had answered, if the new class was down and any sensor was renamed meanwhile.

**Causes.**
1. A group listed only the moves beneath its frontier, and the first replica to answer spoke for it. The model showed that a trailing replica loses a move in the same way.
2. Every change of labels raised the version of every class's first group. That used the lost version again, and it alone tells readers that the catalogue is too old.

**Fix.**
1. A replica lists every move that it has noted, and the writer takes all that a majority shows. A note that never takes effect is still of a change that the catalogue once had.
2. A change of labels is announced only to the classes that its sensor was ever in. And in a dataset with classes, a writer raises a group's version only once it has heard that group. This replaces the half second that a new writer used to wait.

**Not taken.** Refusing every change of labels while any class is unheard, which would stop a healthy class after an ordinary loss of a site. Versions that are never used twice would refuse nothing, but readers of 0.7.0 compare them by size.

**What is left.** A gateway that still has the lost catalogue could carry out a move after the writer has asked. The model leaves that out, and it has not been tried.

**Tests.** `model/lost_move.pml`, `test_so_does_one_that_is_not_stable_yet`, `test_a_rename_while_that_class_is_down_hides_no_lost_move`.

**Cost.** If a group has been down since the directory's writer changed, a change of labels or class that concerns it exits 5 with nothing changed. It used to be logged, and wait.
