# Telling a torn tail from damage

## The problem

After a crash the log may have a hole. If it was never synced, nobody was promised anything. If it was, the replica has lost a batch that it
acked, and must not be counted as intact. Stopping at the first bad checksum treats both alike, and throws away all that follows.

Segments are also recycled, since writing over a file needs no new pages and no sync of its size. So the bytes after the tail are not zeros, but
old entries with good checksums.

## What we chose

Each entry has a number, and the number of entries that were synced when it was made. The first tells old entries from new. The second makes any
later entry a witness: a hole beneath its count is damage. It costs 8 bytes and no extra write.

- *A commit record after each sync* would also cover the last write, but needs a second sync before the ack. The protocol already
  distrusts a replica that has restarted, so the last write can stay in doubt.
- *Renaming a segment on reuse* needs a sync of the folder every 0.4 s, on the path of an ack. With numbered entries, names mean nothing, and reuse is just a
  write at offset 0.
- *Two slots for the vote* would save a sync, but a bad newer slot could be torn or damaged. Writing a new file and renaming it leaves no doubt, and votes are
  rare.

The base was at first replaced in the same way, four times a second. On a real disk each rename committed the file system's journal, and the log's syncs went
from 0.5 ms to 4 to 6 ms meanwhile. It is now two copies of the *same* contents, each written over in place, so there is still no doubt: one good copy is
enough, and none is damage.

Two details came from thinking about the *second* crash. Entries written after a restart would testify against a torn hole from before it, so holes that have been
judged are recorded beside the vote. And after a failed sync Linux may keep showing pages that it will never write, so a start writes the doubtful tail again
before it syncs.

## A full disk

A replica that cannot write its vote cannot be verified, and so cannot answer reads. So it refuses batches while 64 MB are still free, and a start needs no
free space at all.

## How it is tested

A cut and a flipped bit at every offset of a segment, of the vote, and of blocks and indexes; and random histories in which the disk fails at a random write and then
loses power, with every kind of answer compared with a slow model.

Of seven bugs planted in the storage code, two first got past those tests: a batch that superseded another whose stamps it overlapped, and a discarded batch
that stayed in the ring. Each now has a test of its own.

## Damage that cannot be known

Beyond the fault model, 5 of 100,000 seeds had ended a stream before a delivered batch, where the group should have refused. We had traced
three. With more bits flipped and each flip in a log's last writes marked, 2 of 60,000 seeds failed in that way, and both had such a flip
beside a second bad disk. Two is a small sample, but the argument needs none. Take two histories, with C a learner that lacks batch 9.

1. A and B sync batch 9, and it is acked. B stops, and a sector of that write goes back to what it held before. A's disk is wiped.
2. The power fails while A and B are writing batch 9. That sector of B's never reaches the disk. A's disk does not survive.

The three disks are the same, byte for byte, and the writer may be dead. The second is within the model, so the group must go on. No
rule can refuse the first and not the second. What could separate them costs more than it buys:

| Remedy | Cost |
|---|---|
| A second sync before each ack, to note that the first finished | A sync on the path of every record |
| Refuse whenever a torn tail meets a bad disk | An operator after most power losses that kill a disk. A write that vanishes whole is still missed. |
| Repair a flipped bit from the checksum | It would pass the simulation, whose damage is one bit, and do nothing for a lost sector. |

The doubt covers two writes and not one, since the entries of the next write are made before this one's sync ends. The promises now say so, and
`sim --beyond` spares those bytes, so that any failure there is news.
