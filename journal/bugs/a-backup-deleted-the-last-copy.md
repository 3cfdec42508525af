# A backup deleted the last copy of what was dropped or had expired

**How it showed.** A dataset was backed up, dropped by mistake, and backed up again on schedule. That run exited 0 and deleted the dataset's files. A shortened
retention or a dropped hold did the same to history. `backup` and `restore` also printed the digest's count of records, which includes all that have expired.

**Cause.** The folder was a mirror, with one manifest.

| Option | For | Against |
|---|---|---|
| Merge the old history into the new base | One restore has everything | Two bases cut their blocks apart, and the old log would have to be rewritten outside a replica. A mistake would give wrong verdicts. A restore could outgrow its disks. |
| A hard-linked folder for each state | No new format; a prune is `rm` | A link for every file in every state, and many backup targets have no links |
| Keep whole old manifests | Simple | Each repeats every archive, and a prune by name must rewrite them |
| **Keep the last backup's copy of each dataset of which the next has less** | Files are shared by name, and a restore is the same code on a shorter catalogue | Under a retention most backups leave a copy |

**Fix.** Before a commit, each group of the last backup is compared with the new one by the spans that its base keeps, with and without their late records. If the group is gone or any span is, its dataset becomes an
`EarlierCopy` in the same manifest. Files are deleted in one place, `Inventory`, after the manifest is replaced. The count of records is the digest's, less the differences of the digests
at the edges of the kept spans. It is read from the files, so it is right for old backups too.

No attempt is made to tell a mistake from ordinary expiry: a backup cannot know. A prune's age counts from when the copy was superseded, and not from when it was taken,
or a rare backup followed by a scheduled prune would delete a dropped dataset at once.

**Found on the way.** A backup that was taken between `hold drop` and the deletion has the span and no hold, so a restore deleted it at once. A restore now holds every span that it has.
Also, a restore that another had taken over could look up a dataset that the other had dropped, and crash. Pausing one restore at random while another ran crashed it in 8 of 145 tries.
It now checks that the catalogue is still its own (`test_rival_restores.py`).

**Found by a later try.** One flipped byte in `manifest` cost every earlier copy. The manual says to delete a damaged file, and the next backup then took the folder for an interrupted first one,
deleted the dropped datasets and exited 0. Refusing such a folder would have kept files that nothing could restore, so the manifest has a twin. The twin is used only once `manifest` is gone:
0.6.0 does not update it, so it must not stand in silently for a damaged one.

**Wrong guess.** A first version read the log to see whether the expired span had any record, for a horizon that moves through the time before a dataset began. It does not move there, so that was deleted.

**Not taken.** Dropping a copy that its two neighbours cover between them. A late record can be in the middle one alone.

**Tests.** `test_backup_earlier_copies.py`, and `test_its_backup_is_added_to_and_keeps_what_is_dropped`.

**Cost.** A folder grows until it is pruned. Each backup reads the base of every kept copy once. Earlier releases refuse a folder while it has such copies.
A copy is restored into a new cluster, and not into the one in use.
