# An old disk revived a roster that had been given up

**Who found it.** It was left over from [the fix for an empty disk](a-returning-site-revived-its-history.md), and the promises excluded a case like it.

**How it showed.** A and B were given up, and C went on with two stand-ins. C then came back with an image from before that, beside A and B. The three formed the old roster, and a stable instant got another digest.
The same could follow two ordinary replacements, if one node went back to an image and one that had left lost its disk.

**Cause.** Only a disk that was not intact asked the other nodes, and only about forced recoveries.

**Fix.** Every disk that cannot show that it is current asks (I6). The note in `/dev/shm` shows that, so a mere crash asks nobody. An answer also tells the asker that it was replaced.

**Cost.** After a power cut, or a shutdown of all machines, a group is back up to 0.2 s later, and every node talks to every other once. If two or more nodes that were in service stay down, it waits for them or for an operator.
That cannot be avoided: to A, B and C the two cases are the same disks and the same silence.

**What was tried.**
- Waiting for every node that is not drained would stop, after any power cut, each cluster that has two dead machines in its file. So the directory also lists nodes that have no replica and do not answer.
- That list alone is unsafe: if the link between two sites fails first, A and B list the very nodes that then stand in. So each disk also goes by its own list.
- A file's inode would show a folder that was copied back, but not a snapshot of the device. Not built.
- The model showed that a note must be marked before a forced term: a replica that is never verified writes no new one, and its old image would match the old note.

**What is left.** Nobody asks a stand-in that is struck or missing from the cluster file. Nor does an old image ask one that was drained or gone by its own list and its peers'. If no other node that knows answers, only I7 ends the old roster. Asking for ever is the only other choice.

**Tests.** `model/revival.pml`, `test_an_old_disk_does_not_revive_it`, the story `trap-old-roster-with-a-wiped-leaver`, and `sim --lost-site` with its planted bugs. The simulator no longer spares images from before two replacements.
