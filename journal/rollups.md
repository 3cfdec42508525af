# Rollups

A year of Tidewater is tens of petabytes, and most questions about it are trends. [The manual](../docs/rollups.md) says what was built. Only the options in bold were built, so the others have no measurements.

| Where they live | Against it |
|---|---|
| In the indexes, kept after their blocks | A merge rebuilds indexes from blocks, and replicas may cut those differently. Every rewrite would pay for it. |
| In another dataset, written by a client | Expiry in one dataset would wait on writes to another. |
| **In a tree of their own, which the base lists** | Copying, scrubbing, backups and the tier must each know of it. They already walked a list of roots. |

| When they are made | Against it |
|---|---|
| With each block | History from before the setting gets none, and a step that spans two blocks needs state in the base. |
| **Just before the blocks expire** | One more decoding of everything, from the tier if it is evicted. A block that nobody can read stops the retention. |

One save of the base lists the new rollups, and a later one moves the horizon, never past them. So a crash cannot lose a record before its rollup.
They are made only from beneath the base, so a restore's cut never falls inside one.

Files end on a grid of the clock, and sums are stored in one canonical form. Replicas therefore write the same bytes wherever they cut their blocks, a repair fetches a file by name, and the tier stores it once.
A merge does not combine two trees of rollups: it takes all of one replica's. If that replica turned them on a moment later, the first moment is lost there, and the answer is `expired`.

A node knows no units, so each float that stays within a turn is also summed as an angle, in radians and in degrees. That can more than double a cell. The other way was to send the units to every group.

Rollups are never evicted. A thousand windows open about three files each, which from an object store would take many seconds.

## Late records

Rollups at first left the late log out, so a backlog was gone past the retention: a summary counted 246 of 480 delivered records.

| Option | Why, or why not |
|---|---|
| Add late records to the leaf of their base time | That leaf may have been written before they come, and files never change. Each replica would also have a different set of them by then, so their files would differ. |
| Never expire the late log | A sensor that is always late would fill the disk. |
| **Roll an entry up in the leaf in which it falls due** | That is the later of its base time and its logging stamp, which is when it expires. Every replica has the same entries for a leaf, and none is missed however old it is. |

A late row may so be in any later leaf. Each file above the leaves has, for each child, the span of a sensor's late base times with their totals. A summary opens the later roots, and goes down only where that span is cut by a window. Each row also has the bounds of its logging stamps, so a revision is exact or refused.

### The first version was taken out

- **It could count a record twice.** A pair, or a reopened stream, may log a late record twice, and the view shows the first entry. If that entry is rolled up and expires before the repeat is compared with it, both count. Five of CI's 1,600 seeds showed it.
- **Any move ended it.** For a sensor that has ever moved, the reader asks the groups which rows of files have given way, and that question is refused past the retention.

| Against repeats | Why, or why not |
|---|---|
| Keep an entry until no repeat can come | Nothing bounds the time between a gateway's look-up and its batch. |
| Ask the base's lapsed keys | They are summed up past eight runs, and differ between replicas. A backlog that is sent newest first, with times for keys, would look like repeats. |
| **Keep the keys in the leaf** | It is exact, and the same on every replica. Uneven times as keys cost about 6 bytes each. |

Each file has spans that cover the keys beneath it, so rising keys read one small band of each root. An entry that no view shows can be a key's first too, so its key is kept as well. The new bands cannot be read as rows, so they are behind a feature level.

If the question about a moved sensor's rows is refused, the reader now asks for the summary again, and says that their fate is unknown. A node then refuses only if it would show such a row. The node could instead have said that it has none, but later pages may come from another replica.

The simulator now repeats each summary with a revision. Its third seed found that the first version left out a sensor that had only late records, since it asked only for the sensors in the base's picture. Now the file's own bands say whom to read.
