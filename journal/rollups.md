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

## Late records in rollups were taken out

The commit "Rollups keep late records, so a summary past the retention can show them" has a whole design, and a later one reverts it. Two things were wrong.

- **It could count a record twice.** A pair, or a reopened stream, may log a late record twice, and the view shows the first entry. If that entry is rolled up and expires before the repeat is compared with it, both count. Five of CI's 1,600 seeds showed it. A fix needs the keys, or a bound on how late a repeat can be logged, to outlive the entries.
- **Any move ended it.** For a sensor that has ever moved, the reader asks the groups which rows of files have given way, and that question is refused past the retention.

Easing the simulator's check was proposed, and refused: a summary that is refused is better than one that is wrong.
