# A crash is no lost disk

**Problem.** With one rack off, a crash of any other node stopped its group, and so every live picture, until someone ran `recover --trust-disks`. A replica that starts cannot tell its disk from an old copy of it.
Only a clean stop left proof, with a peer ([S4](bugs/clean-restart-strands-a-group.md)).

**Choice (S5).** A trusted replica keeps the same proof in a mapped file in `/dev/shm`, and renews it after each sync and before it sends anything. That memory outlives the process, no backup of the data folder has it, and a reboot clears it.
The next process shows the note to a peer, which says whether another incarnation may have come between.

| Option | Why not |
|---|---|
| Trust the disk after some time | An old disk is as old later (P9). |
| Ask the surviving peer what it last saw in this replica's rows | It may have been the learner, while this replica saved batches with the dead one. |
| Keep the note in the data folder | An old copy of the folder would have a note that fits it. |
| A file in `/run`, written with `pwrite` | One more system call for each sync, and only root or systemd can make a folder there. |
| Send the dead process's farewell for it | A peer of 0.6.0 would understand that, but it takes the first incarnation that it hears for the heir. Two peers could then choose two. |

**What the model showed** (`model/crash_note.pml`, 3.8 million states). Each of these six changes lets an old disk be trusted: any run writes a note; the note follows the row; the peer ignores whom terms have named;
a peer that has restarted vouches; a farewell leaves the note; a start leaves it. The fifth was not in the first design. A node may stop cleanly, run on another machine with the peer that has its farewell, and return to the first machine, where the other peer has heard of none of this.

**Cost.** Encoding and copying about 150 bytes after each sync, with no system call, and 4 kB of shared memory for each replica.

**What still waits.** A reboot of the second replica's machine; a crash of both survivors at once, since each peer's memory of names is then gone; and a second crash in the milliseconds before a peer has answered the first.
