# One spool

## The problem

A gateway keeps two kinds of input on disk: records that have a sensor, and frames that have none yet. Each kind had its own code for the marker that tells the next run what a kill may have lost. Three places read such markers, and each had its own copy of the rules: `Spool::recover`, the heir in `src/client`, and `RunMarker`. Two places wrote them. The frames' side used system calls directly, so no test could cut its power, and it took up ended runs' files in two places.

## Options

| Option | Why, or why not |
|---|---|
| One folder and one marker, with frames as an opaque kind of entry | Every release's folders must still open. So the three kinds of entry, their framing, the markers of each run and the locks on single files would all stay, as a reader. That is most of the code, and the new format would come on top. The two kinds are also written by different threads, by different clocks, and for different lifetimes: frames are kept from the first moment, and across each reopening of the library. |
| Two folders, both locked and inherited as whole folders | It has one heir, but the same reader for old folders. And a full disk would then stop a run from taking frames up, since they would have to be moved first. |
| **The same files, and one mechanism on `Disk`** | Nothing stored changes, so a gateway can be upgraded or taken back with frames waiting. |

Only the last was built. The others were judged from the code.

## What it is now

- `MarkerFiles` reads, writes, stops and removes a marker and its witness, on any `Disk`. `LastMarkers` works out the lost span. Both kinds of input and the heir use them.
- The frames' files are on a `Disk` too. `RunDisk` adds the one thing that they need beyond it, which is to take a file whose run has ended.
- `RunMarker::take_up_files` takes up all three kinds of file, at the start and later.

The copies had drifted apart, and each user now has the stricter rule:

- The heir removed a witness and its marker with no sync between them. A loss of power could leave the witness alone, which reads as a loss since 1970.
- The frames' marker was written through a descriptor. If its folder was removed during the run, nothing showed that. It is now made again.

A unit test fails the disk at each step of two runs in a row, and then kills the gateway or cuts its power.

## What is still twice

There are two folders, and each has a marker. The frames' marker hands its span to the records', so only one span is reported. The records' files are written by jobs, and inherited by folder. The frames' files are written by a thread of their own, and inherited one by one.
