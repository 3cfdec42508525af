# An old catalogue called a group lost

**The problem.** Just after every node had restarted, `status` said that the directory had lost two disks. The audit found that twice. The catalogue was from before several replacements,
and the two nodes had erased their replicas when they were replaced.

**The first fix was too narrow.** It excused replicas whose role is `retired`. After a restart such a node has no config, and looks like any empty disk.

**The rule now.** With no writer, a catalogue's roster counts only if a replica bears it out. The directory's own roster is that of the newest config which any node has, as it already was with no catalogue at all.

**The cost.** While the directory has no writer, a group that has really lost all three disks is said to be catching up.
