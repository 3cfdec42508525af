# A lateness for each class of sensor

## The problem

A dataset had one `lateness`, and a picture asked every group. One PMU on a path of 0.8 s therefore made every picture 0.8 s late.
`gateway` made that worse: it raised the lateness for such a device without a word of the cost, and nothing ever lowered it.

## What it gains

`freezeframe bench scenarios/slow-source.toml --groups 2 --seconds 6`, and variants of that file, in turn, three times each. They ran on three cores of a machine with a load of about 130. Every run passed, with no rejection.

| Variant | p50, ms | p99, ms | Cores |
|---|---|---|---|
| No slow PMU | 0.96, 0.80, 0.89 | 1.56, 1.35, 1.56 | 1.15, 0.94, 1.08 |
| It is in the only class, whose lateness is 1 s | 818, 818, 818 | 826, 830, 826 | 1.60, 1.81, 1.52 |
| It has its own class, and the reader reads `default` | 0.85, 0.92, 0.77 | 1.43, 1.80, 1.44 | 1.25, 1.29, 1.09 |
| It has its own class, and the reader reads all | 810, 810, 810 | 818, 818, 818 | 1.19, 1.18, 1.13 |

A class costs one more group on three nodes, and one more stream for each gateway that has a sensor in it.

In one run with a real `gateway`, two PMUs on paths of 5 ms and 0.8 s gave a median picture of 803 ms. After `class = "slow"` and a reload it was 7 ms for the default class,
the lateness fell from 1.61 s to 110 ms within about three seconds, and the move made no frame late.

## What a class's read contains

Groups already have separate frontiers, so a class is a set of groups, and its read asks only those. The hard part is a sensor that changes class.

| Option | Why not, or why |
|---|---|
| The class is a label with an instant, like a tag, and a read selects sensors by it | A selected sensor's former groups must be asked, so a sensor that was once slow would delay the quick class for ever. Each picture would also need the round trip that patterns take. |
| A class's read is whatever its groups hold | It is final with no catalogue at all. But a sensor that has left would stay in the old class's pictures for ever, with a stale value. |
| The same, less the sensors that have left | **Chosen.** It costs one repeated picture for each reader and departure. A quiet sensor is in neither class's picture until it reports again. |

These were weighed on paper, and only the last was built.

A move's instant M does not say which records are from before it, since a group may hold records stamped past its seal. So a record past M may be the sensor's last one, or
the first after it came back. Choosing M past the last stamp fails for a steady sensor that is not `rising`, whose last stamp is always ahead of what is safe to seal.
Each move therefore has the last stamp, which [replicas read from its note](bugs/a-change-of-class-left-records-behind.md).

## Traps

| Trap | What closes it |
|---|---|
| A new group takes no sensor until its frontier passes the anchor's bound, which with a lateness of an hour takes an hour | A joining group is *idle*: its clock stream waits for nothing. The first design gave it a short `lateness` instead, which a directory that had lost changes would have taken back as the class's. |
| A move to a quicker class is never safe, since the new seal is always ahead of what the old class can vouch for | The move goes by the shorter lateness. |
| A sensor's renames are told by its home group, which a class's read may not ask | Each class's anchor is told too, and the change applies past all their bounds. |
| A reader with an old catalogue selects a class's sensors by it, and misses one that has moved in | The move raises the new group's labels version, and the gateway waits until that group has it. |
| A sensor leaves a class and comes back to another of its groups, by a note that only the other class has | A sensor that has been outside is sought in every group of the class. |
| A class's groups share nodes on purpose, and the spreader would move them to the spares | They do not count as doubled up. |

The idle flag also ends the wait for a removed group. Sealing such a group for ever, so that nobody asks it, was not built: later writers still open streams there to follow a sensor's notes.

## Lowering the lateness

A gateway cannot just set what it needs, since another may need more. Needs in the gateways' reports would be forgotten when the directory's writer changes, and a gateway that is restarting would lose its own.
So each gateway's need is in the catalogue, and the lateness is the greatest. An entry carries one need and not the whole list, or 400 gateways would write 400 lists of 400.
The cost is that a gateway which is gone for good keeps its need until an operator sets the lateness.

A path that has become quicker may slow again. The first version noticed that only at its next review, and 500 frames were late. It now checks such a path at every step.

## A script with untimed results

Beside two rising PMUs with a lateness of 110 ms, the median picture took 6.1 ms alone, 7.1 ms while a script wrote untimed results, and 6.7 ms while it wrote timed ones into a class of 5 s (one run of 60 reads each).

Such a script stops holding the frontier at its first untimed record. The simulator found that too eager: a script with one untimed and one timed sensor lost the timed one's first record, with no fault at all.
Now it yields only once each of its sensors that has a rate has given an untimed record. Waiting for the sensors with no rate too would let one seldom written alarm delay every reader.
