# Backups

## Records or files

| Option | For | Against |
|---|---|---|
| Read ranges, and write them again | Needs nothing of the nodes | A digest counts expired records, and a picture carries a quiet sensor's last one. Neither can be read back, so the digests would differ. It decodes and recompresses everything. |
| Copy a node's folder | Trivial | The log is recycled under the copy, and groups end at different instants. |
| **Copy each group as a learner does** | Blocks are named by checksum, so what is new is what is missing. The messages existed. | Recent records are copied twice: as batches, then in a block. That is at most the log, 24 MB a group. |

## One instant

Groups are copied at different moments, and a restored picture from a span that only some of them have would lack causes. Picking the instant first
fails: a busy group rewrites its log past it in under three seconds, and a block cannot be cut. A hold would pin it, but outlive an interrupted backup.
So the instant is picked last: at or past every group's base, and within what every group's copy holds. Groups that are behind it fetch more, and if one has moved on, it
is picked again. The restore leaves out the later records.

The catalogue goes after the live records, so that it has all their sensors, and before an open archive's, so that it calls no import saved whose rows are missing.

## Restoring

The catalogue's entries are replayed one by one, with their times and authors, so names of the past and `audit` need no second path. Groups get new ids,
since the new cluster has used 0 and 1 already, and a dropped id is refused for ever. One mark in the catalogue keeps readers, writers and the reconciler
out until each replica has given the backup's digest.

A backup older than its retention would expire in the second after its restore. So the restore adds a hold.

With 1,000 archives, a second backup took 0.17 s and wrote nothing. Their restore took 51 s.
