# Lost labels changed stable pictures

**Symptom.** The directory was forced from a replica that had missed two renames. A read of an old instant by name then gave another sensor's records, though no group had lost anything. Lost tags, classes and sensors did the same.

**Cause.** Readers asked only that the catalogue's `settings_version` be as high as a group's version of the labels. The directory then took the groups' settings back, which raised that version without the changes. And if it had lost only the entry that gave a change its instant, it chose a later one.

**Options.**

| Option | Why not, or why |
|---|---|
| Keep each change in its group too | Nothing would be lost, but a retag of a million sensors would travel in configs. |
| Give up the span in `recover` | Folders that are put back from a copy need no `recover`, and a loss that harmed nothing would cost a span. |
| Start the span at the directory's last entry | That may be days before the change, and rests on clocks. |
| **Each config notes the bound at which it took a version** | Chosen. It is the exact start of the span, and it makes the instant of a change the same whoever works it out. The list has 16 steps, and is thinned by age. |

**Fix.** Readers compare each group's version with what the catalogue gave that group (`reader/lost_labels.h`). The directory raises a version only once the group has answered, lists the span (`directory/label_losses.h`), and ends it at the bound of a config that has heard of it. A lost sensor needs no start: a read is refused if a group shows that such a sensor has a record by then.

**Cost.** A lost move to another class used to come back with its pictures. Its span is now `lost`, since a group's version cannot tell that move from a lost rename.

**Tests.** `test_forced_directory.py`, `test_directory_losses.py`, `LostChanges.*`.
