# A spare of 0.6.0 deleted every rollup

**Who found it.** An independent test of upgrades.

**How it showed.** One spare was left on 0.6.0. It replaced a dead node, also in the directory, and became its writer. After the next change, every node deleted its rollups, and the dataset had no tier.

**Cause.** That writer logged the dataset without the settings that it did not know, which the others read as turned off.

**Fix.** Neither the directory nor `replace` gives such a node a replica of the directory. A wider check in `dataset set` would have missed a spare that was off.

**Test.** `Seeking.ASpareOfAReleaseThatWouldDropSettingsStaysOutOfTheDirectory`.

**Cost.** With only such spares, the directory stays at two copies until one is upgraded.
