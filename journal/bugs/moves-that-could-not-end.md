# Moves that could not end, or should not have begun

**Who found it.** Independent tests of drains and replacements.

**How it showed.** Under `replace --after never`, a drain whose newcomer died waited for ever. A drain whose replicas fitted only one at a time was begun, and filled the new nodes. Three uses of `replace` left no replica that could read the tier. With a class, each outage of a site used up spares. A new group was put on spares whose disks were full, and stopped every live read.

**Cause.** Giving up went by the time of automatic replacement. Each replica was compared with the same free room, by a figure that could be seconds old. Only `drain` checked the tier. Spreading kept all of a dataset's groups off each other's nodes, though classes are meant to share. A new group's nodes had only to answer.

**Fix.** A move is given up after 30 s in any case, also if its newcomer answers but is never reached by its peers. The check of a drain and the directory both subtract what they have placed. `replace` and spreading check the tier too. Spreading counts by class. A new group's nodes must have room.

**Tests.** `test_stuck_moves.py`.

**Cost.** A drain to a node that is nearly full may pause for two seconds between moves.
