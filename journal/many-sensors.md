# Many sensors

Two runs showed costs that grew with the number of sensors: adding a group stalled reads, and 400,000 sensors at 100 records a
second saturated the machine, although they send no more records than Tidewater.

## Copies of the catalogue

Clients hand out the catalogue as an immutable snapshot, so the first entry after each snapshot copied all of it: every name,
tag and node of a hash map. A reader did that while its reads waited for a new group's roster. Every gateway did it too, at
real-time priority, and then freed the old one on the thread that cuts batches. We had suspected the terms that twenty gateways
start in the new group at once. But the stall came with the first change, before any sensor moved, and at a twentieth of the load.

Sharing the sensors only when a change leaves them alone would have mended `replace`, but not a move or a new sensor. So they are kept in
chunks of 64 that snapshots share, and the names are a table of ids in chunks of the same kind. Comparing the chunks of two snapshots
also gives a gateway and a reader the sensors that changed. A library of persistent containers would do this too, but the type is
in a public header.

| | Copied whole (e23a189) | Shared (b92dc39) |
|---|---|---|
| `growth` at full size: worst answer at the event | 59 ms | 10, 14, 12 ms |
| 20,000 sensors at 100 records a second: the same | 57, 17, 49, 41 ms | 4, 8 ms |
| `write` of one new sensor, among 400,000 | 115 to 180 ms | 1.2 ms |
| A command that reads a glob of 400,000 | 0.47 s | 0.22 s |

## Batches that nothing superseded

A replica [skips a batch](building-a-picture.md) when the next has a later record of each of its sensors. Sensors that report every
10 ms, each with a phase of its own, are spread over three or four batches, so none was ever skipped. Each record was decoded and
looked up twice on each replica, in tables too large for the cache.

Now each batch strikes its sensors out of the few before it, and one with none left is superseded. That is a vector operation over
a byte for each sensor; a count for each batch would have cost a step for each record, in-step sensors included. It was not enough by
itself, since each step of the edge still decodes the last 10 ms. So the step grows with the size of a picture, from 256 to 768 kB.

| `many-sensors` | Before | After (f104fef) |
|---|---|---|
| Nodes' cores at 5 groups | 2.0 | 1.3 |
| Nodes' cores at full size | 17.7 | 14.4, 14.5 |
| Reads answered at full size | 5 of 40 | 50 of 50, twice |
