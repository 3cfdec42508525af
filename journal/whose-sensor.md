# Whose sensor, and whose spool

Two faults had one root: a gateway had no identity but its settings. Its default slot came from its least address, so adding a device
left the spool under the old slot, unsent and unreported. And a sensor was known by station and id, which every device of one make
shares as it leaves the factory, so a second gateway took its own PMU for one that had moved. With the two started together, 51 of the
second's records were lost in a second; started in turn, two substations went into one history.

## The spool

| Design | Why not |
|---|---|
| Remember the first default slot | Move the least device to a new file, and both files have that slot. Each then stops the other. |
| Take any spool that nobody holds | Files in one folder share a spool. A gateway would claim the sensors of a neighbour that is restarting. |
| Send it with a second gateway, under the old slot | One sensor has one writer, so those still listed would be refused. |
| **A note of each run, by its file's path** | |

The note is in the default spool, which no setting moves. A later run of that file moves the records into its own folder. A note is named by its slot, so a slot
belongs to the last file that used it, and is locked while its gateway runs. Records of another dataset or cluster have sensor ids that mean
nothing here, so they are reported until a run sends them. So are those of other files.

## The sensor

No frame says whether a device has moved or has a twin. But a move changes its address or its gateway, seldom both, and a twin differs in both.
So a sensor goes on only if one is the same. Being wrong that way costs a second name, which `formerly` mends; the other way cannot be mended.

That leaves substations with the same private addresses. We meant to ask whether the former gateway still runs. But a careful operator starts the new gateway
before stopping the old, which looks the same. Values settle it: the new gateway's first second is compared with what is stored of that second. If nothing
has been stored for a second, it does not wait. A twin at the same address whose first start falls in the other's outage is still taken for a move.

Sensors of earlier versions name no gateway. We first took another address for another source there too, and a rolling upgrade of a pair that reaches its
concentrator at two ports forked all 200 sensors. Those are now judged by their values.

Two gateways that start together both see the name free. A registration now says how many sensors its asker knows, and leaves later ones alone.

## Handing a sensor over

We then moved a device between two gateways after an outage, and the new one lost every record: 304 in six seconds, counted. The old one had claimed the sensor to
send its spool, and a stream keeps its claims until it closes. Taking a claim back would be a new step in the protocol. Closing and opening is one that exists, and
frames wait on their routes meanwhile. So a gateway does that when it holds a sensor that has left it. The new gateway still lost 86 records while the old one heard
the news, so it now asks the group who has the sensor, and keeps the frames until nobody does.

Under load that was not enough. With 600 PMUs split between two gateways that started together after an outage, whichever lost the race for a sensor had its
records refused: 103,000 from the spool, or 57,000 live ones. A standby already logs what the writer lacks, so any gateway with a spool now does.

## The same fault in files

Reading the importer for this kind found it four more times.

- Each capture numbered its namesakes in the order heard, so rotated captures swapped `North` and `North~2`.
- A table's sources were looked for in its first 500 rows. One sorted by source has only one there.
- `import_table` looked for none, and dropped an index of sensor names.
- `--amend` gave two files of one name the same keys, so the second vanished.

Tables that we made up to mislead it found another kind: a column that completes another. Milliseconds, seconds, AM and PM, a zone in the title, a unit and a STAT word were each
kept as a plain channel, beside a time or a value that was wrong without them. Each is now applied, or asked about. Saving tables in 200 ordinary ways found only a unit in wide brackets.

Many devices never count their changes of configuration. A CFG-3 was matched to any CFG-2 of its shape, so old scales outlived a change. It is
now tied to the one CFG-2 that it retold.
