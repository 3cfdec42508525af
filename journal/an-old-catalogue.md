# A writer with an old catalogue

A gateway may start while the directory is away, from whatever catalogue one replica gives it. That is meant to cost nothing but
news. The audit killed every node just as a `write` started, and found that it cost more: five keys were both saved and `late`, and
another sensor's records never got a verdict.

## Two causes

The writer followed the notes to the sensor's true group, and then moved it back to the one in its catalogue. It sought retries
only in the groups that the catalogue listed, which left out the one that had them. So they seemed new.

A note could also name a group that the catalogue lacked. The stream was then requested of no nodes, and nothing asked again when
the catalogue came.

The first guess was the ledger, whose shortcuts were new. Then 200 random successions of a frozen writer, over three groups, all
passed. They shared a blind spot with the simulation: every gateway started with the latest catalogue. A second failing run, with
the same kill at the same moment, gave it away.

## Which groups to ask

| Option | Against it |
|---|---|
| Those that the writer passed through | Only a group's latest note is kept. After 0, 1, 0, 2 the notes lead from 0 to 2, and miss 1. |
| Wait for a fresh catalogue after following a note | Retries would need the directory, which running gateways are promised not to. |
| Put the mover's catalogue version in the note | A directory that is restored from a backup may not reach that version again. |
| **List the sensor's groups in the note** | Four bytes a group, once a move. |

The last note of a chain has the whole list, since each writer passes on what it inherited. Notes from the first release have
none, so until such a sensor next moves, its groups are those passed through and those in the catalogue.

A request for a stream that no replica has answered is now made again when the catalogue names other nodes. Simulated gateways
often restart with the first catalogue of the run. With the hang planted again, seed 189 finds it. A few thousand seeds did not find
the second verdict, which only the unit tests and the audit show.
