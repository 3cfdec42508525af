# Dropping the programs before 0.8.0

Each release had added a flag, and a branch for peers that lacked it. Two of those cost every batch something: the writer checked whether all replicas read sheets, and the replica checked each relayed row for missing sums. Only a rolling upgrade from 0.8.0 has to work, so those branches are gone. What stored data needs has stayed.

## Telling an old program from 0.8.0

| Option | Result |
|---|---|
| Raise `wire_version` | It must match exactly, so 0.8.0 would be refused too. |
| Put the level in the connection's greeting | The greetings of 0.7.0 and 0.8.0 are the same, so it cannot tell those apart. Nothing else needs it yet, and it can be added later. |
| Refuse by a field that only 0.8.0 sends | Chosen. It is U2 of the protocol. |

A Wedge of 0.7.0 is the same as one of 0.8.0. So a Wedge with no level counts only after a Hello of the same incarnation. That made it safe to stop a canvassing replica from claiming to have retired, which only a proposer of 0.7.0 needed.

## What looked like a shim and is not

- `PictureQuery::takes_pages`: reads inside a node leave it out, and a reader that knows no pages would take the first for the whole picture.
- `confirm_moves` ignores `last`, because bases that 0.6.0 stored lack it.
- A gateway suspends a route whose sensor has stopped rising. A device that loses its data rate still causes that.
- A replica lists all the latest absences to any reader. Filtering them would give a reader of 0.7.0 wrong gaps.

## Limits

- A chunk has no field for an error, so an old `backup` is refused with an empty one, and its own message does not give the reason.
- An Open of 0.6.0 cannot be told from a script's. Such a writer gets a stream, and then each of its batches is refused.
- A new command no longer checks the nodes' releases before each feature. Against a group that is mostly of 0.7.0 or earlier it is unsupported, and `status` names those nodes.

The gain in speed was not measured.
