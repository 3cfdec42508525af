# A full disk, and commands that delete

## The trap

With 400 sensors on a disk of 700 MB, everything stopped at 64 MB free and stayed stopped. Three things locked each other:

- The directory was a group like any other, so it refused the entry that would have set a retention.
- Retention followed the frontier, and the frontier follows the records that the disk refuses.
- Freed segments were kept as spares, ten for each replica, so even an expiry gave no room back.

Worse, `dataset set --retention` exited 5, and then took effect when the disk was enlarged: its batch was still being resent.

## Room for the directory

| Option | Against |
|---|---|
| A smaller reserve for the directory | Helps only when we filled the disk. Another program takes the last byte. |
| Preallocate the directory's log | Votes and bases need room too, in every group, or the retention never reaches them. |
| **No reserve for the directory, and a ballast file that is deleted at 4 MB free** | 8 MB for each node, and a program that keeps writing takes that too. |

## Which clock retention follows

It first followed the middle of the three wall clocks. That was a mistake: [two wrong clocks deleted history](bugs/wrong-clocks-deleted-history.md).
It now follows a count of monotonic time, which goes on in a stall only while the disk is nearly full.

## A second trap

That passed, until gateways gained side streams. Then the same run freed the disk, filled it with the backlog, and stuck again at 39 MB, with 122 MB
in a replica whose records had all expired. The log is freed from its start, and one side batch, stamped with the present, lay ahead of the backlog.
A second gateway that catches up sooner does the same. Freeing segments out of order would not mend that case, since such a gateway has a batch in each.
So on a short disk the few live batches are copied to the end of the log. Recovery already took batches in any order, so no format changed.

## A failure that stays a failure

We first thought of a deadline in the request. It does not work: the writer may send the batch in time, and the group deliver it an hour later.
A second entry that confirms the first only moves the doubt to that entry. No exchange can tell a client that a sent request will never take effect.

So a deletion is never given up once sent. It is sent only after the directory has saved an empty change, and nearly every outage is
caught there, with "nothing was changed". In the rest the command waits, and says why. Once the entry is saved the command succeeds, even if a group is down.

A drop is a state of the dataset's head, and not a new kind of edit, because a running gateway of 0.1 stops at an entry that it cannot decode.
Its name is free again, which made a new danger: a client that cached the old dataset would use its sensor ids in the new one. So a client
of one dataset never takes a catalogue in which that dataset's first group is dropped.

## The forecast

It was twelve times too early, because it took the log's rate, and the log is rewritten into compressed blocks. Bytes over time for the last
16 blocks needs no guess at a ratio. Before the first block there is no forecast, and little to fear: the log is bounded.

## Disks that fill at different batches

The test of a retention on a full disk hung in about half of its runs on a busy machine, and did so in the build before too. A trace showed the side stream's seals being stored and never
delivered, so the base could not rise. One replica held a batch that was not delivered. We take it that the others had refused it, and that an epoch with that mark could not come into force.
A batch that is fetched from a peer may now use half of the reserve. The test then passed 12 times of 12.
