# A PMU that moved within its gateway lost its sensor or its IDCODE

**Who found it.** An independent test of the fixes to `publish`.

**How it showed.** A renamed PMU got a new sensor when its address changed. One that changed its address and its rate at once was published as a second PMU, while the first sent NaN for ever.

**Cause.** A sensor of the same gateway at another address was considered only under the PMU's own name. And only the gateway knows that the former address has left its file, which tells a move from a twin.

**Fix.** A sensor that once had the PMU's name is considered too, if its address has left the file. If it cannot be continued, the new sensor's tag `follows_sensor` names it.

**What the fix broke.** An independent test found that of two renamed twins, the one that moved was saved in the other's sensor. It now continues a sensor only if just one fits.

**Tests.** `test_a_renamed_pmu_keeps_its_sensor_at_a_new_address`, `test_a_pmu_that_moves_and_changes_at_once_stays_one`.

**Cost.** None.
