# A lost receipt kept newcomers out, and a restore counted as a shortening

## An object that is lost with its receipt

A replica that has restarted knows which files it evicted only by their receipts. If the tier lost an object and its receipt, the replica took the file for one that its own disk had lost.
It did not offer it as being in the tier, so a newcomer tried to copy it from each peer for ever, and the group stayed at two copies.

| Option | Against it |
|---|---|
| Take any absent file for evicted | A file that was lost before its upload would be passed on as safe. |
| Keep a list of evictions on the disk | One more sync for each block, and a newcomer has no such list. |
| **Take it for evicted if it is past the local retention, and beneath the base of a whole snapshot** | The snapshot may be of a replica that cut its blocks elsewhere. |

In that last case the newcomer joins with the same gap as its source. Both still report the file, and mend it by merging with the other peer.

`backup` said only that a node "lacks a file". It now names the object and the tier, and an error from a replica that is down no longer hides that.

## The earlier copy after a restore

The first cut of a dataset is compared with its settings when it was given its tier. A restore replays the old catalogue, so it replayed each shortening that the old dataset had ever had.
That made an earlier copy, and stopped deletion for a week. The comparison now starts from the settings that the restore ends with.
