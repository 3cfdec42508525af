# Signals that last

**The problem.** Every read had to repeat `--alias`, or 200 PMUs gave 806 columns. And a read of a PMU stopped where it gained a phasor, with only a notice of a gap. Nothing here was chosen by speed, so the options have no measurements.

## Aliases

| Option | Why, or why not |
|---|---|
| Fields of a `Channel` | Channels never change, and are shared by sensors. A change would need its own history, or earlier answers would change. |
| **Tags of the sensor** | Tags already have an instant, which the groups fix, and they are in backups, snapshots and the audit. `--angle` works the same way. |

They have a limit of their own, since 20 phasors would pass the 64 tags of a sensor. They are left out of the labels of Prometheus and Alertmanager, where a new label would be a new series or alarm.

**A stored alias is applied by default,** or the 806 columns would stay. So what runs unattended must not depend on it. Triggers, `publish` and the console go by a channel's own name, and a read's `--alias` matches that name and wins. At first the alias hid the own name, as `--alias` does. A feed with `--channels` then [lost its records](bugs/an-alias-emptied-a-feed.md). Now a channel that a read names by its own name keeps it. To let both names match would have given that feed its records under a name that its consumer does not know.

Scaled channels were converted by the names of any instant, since names never changed. With a stored alias, `--channels` would then have picked other channels for the conversion than for the read. Each conversion now takes the read's instant.

## Following a device

| Option | Why, or why not |
|---|---|
| Give a successor's records the first sensor's id | Every table and printer takes a record's layout from its sensor, and the layouts differ. |
| Make one schema of all their channels, and rewrite each record | It would cost every page a copy, and the scan of stored runs its direct path. |
| **Rename the sensors in the read's catalogue** | Tables already merge columns by name and unit, so a range and events need nothing more. A picture, a matrix, gaps and a summary each need a few lines. |

A device can return to an earlier sensor, so the latest record wins, and not the highest id.

A summary's window is joined only where one sensor has all the channels of the other, before the sums are rounded. A mean of two means would be inexact, and wrong for angles.

The notice of a successor goes by the catalogue in hand. A successor shows as a gap, so only then is the directory asked, and at most once a second. A series of pictures does not wait for that.
