# What a removed group costs a picture

## The problem

A removed group has its quiet sensors' last records, so every whole picture asked it, and so did every picture of a sensor that began there. Each such picture made its three replicas step their clock stream and sync, and stopped if they were down.

## The options

| Option | Outcome |
|---|---|
| Finish it as an archive is, with its frontier at the end of time | Not built. Every writer starts at its sensor's first group and opens a stream there, and a gateway of 0.8.0 stops for good if that is refused. Retention, rollups, the tier's marks, the group's time and the instants of renames all go by the frontier too. |
| Seal a second ahead, as a lease | Not built. A rename would take effect a second late, and a frontier ahead of the clocks looks like a wrong clock to gateways and to the directory. |
| **The reader keeps the part, and the other groups vouch for it** | Kept. The group protocol is unchanged, so there was nothing to model. A move into the group is noted in the group that the sensor leaves, which the reader asks anyway. |

The rule holds for any group in which no new sensor begins. So the simulator applies it to groups that sensors keep moving into and out of, under the checker of every picture.

Three things had to follow:

- Only a writer notes a move, so `rebalance` acts as the writer of each sensor that has none, retired ones too.
- A reader may hold only a part of the catalogue, so the directory gives the number of sensors that began in the group.
- A rename took its instant from the sensor's first group alone. Now its other groups hear of it too, as the anchors of classes do. Telling only the dataset's anchor would have added a group to each read of a few names.

## What it gains

A subscriber took 100 whole pictures a second, of 800 sensors in two groups of which one was removed. These are that group's three nodes, in three runs of each in turn, on two cores of a busy machine.

| Share of a core | With no reader | With the subscriber |
|---|---|---|
| Before | 2.1, 2.3, 2.1% | 9.2, 7.9, 8.3% |
| Now | 2.1, 2.1, 1.8% | 1.7, 1.7, 1.5% |

## What is left

- The replicas still take turns, and step their clock stream ten times a second. With no turns, `stable`, the other groups' retention and the tier's cuts would stand still, and a new reader would wait for the group to wake.
- A read of a class does not hear of a move in from another class, so it asks the group.
- The group never vanishes.
