# The tier's keepers stopped the backups of a cluster that had only moved

**Found by** an independent test of the tier. [The keepers](a-copy-of-the-disks-deleted-the-tier.md) caused it.

**How it showed.** Cuts stopped after new addresses during an upgrade, after a group was added on spares that had started before a move, and after a whole group had moved. A drop never reached the tier after restarts. Yet an upgraded copy took the tier from an original that ran 0.7.0.

**Cause.** Addresses stood for identity, in four rules. But a move changes them and a copy need not. Nothing vouched from one group to another, and nothing asked whether anybody else was using the tier.

**Fix.** A keeper vouches for every node of its cluster, through the directory, and so does a replica of 0.7.0. With nobody to vouch, a run in another place needs a tier that has noted no keeper yet, a folder that is older than the last snapshot, and a lull. The directory has no keepers of its own. The rules of hosts and of the cluster file are gone. A dataset that goes on storing snapshots takes back a drop, which a clone must have made.

**Not taken.** A lull alone would let any copy take over while its original is stopped, which is how copies are made. A number that the directory logs and the tier repeats would make the original the stale one, if the copy started first. A pin at each takeover was needless, since O4 keeps the last cut for a week if the rules keep less. A folder of its own for each copy still needs to know which is the copy.

**Undone.** At first a folder's age and a lull were always enough, so that a whole move needed no operator. But an image of the disks has the same age, and took the tier while its original was down. That can delete history, and waiting cannot.

**What is left.** After all of a dataset's nodes have moved at once, uploads wait for an operator, with a warning. No rule can let that go on and also stop an image. For the same reason, an image of a stopped cluster of 0.7.0 passes for its upgrade.

**New disks in the upgrade.** We looked again for a way to let those go on. Release 0.7.0 noted only each replica's host in the tier, and no address or path in a data folder. So folders that are all copied to new disks are, byte for byte, a copy that runs on the same hosts at other ports. Letting one in lets the other delete history, so it waits.

**Test.** `model/keeper.pml`, `TenureTest.*`, `test_tier_copies.py` and `test_the_next_writer_of_the_directory_tells_of_a_drop`.

**Cost.** After every node of a dataset has been upgraded in one stop, uploads wait about 20 s. A new group waits up to 4 s for the directory's word.

**Since replaced** by [branches](../branches-of-a-tier.md), which also mend what is left above.
