# A rebalance made a group with no writer

**How it showed.** After `rebalance --add-groups 1`, every picture waited the whole lateness, and `status` said that nothing held the frontier back.

**Cause.** The plan moved the sensors with the highest nominal rates, and the highest was out of service. A group with no writer must wait out its lateness. `status` named only a group with no sensors.

**Fix.** After evening the loads, the plan gives a sensor that reports steadily to each group that has none: to every group under a long lateness, and otherwise to those that it changed. Under a long lateness, `--add-groups` is refused if there are too few such sensors. `status` names a group that has sensors and no writer.

**Tests.** `Rebalance.LeavesNoGroupWithOnlySilentSensors`, `Diagnose.NamesAGroupWithNoSensorsThatUsesUpALongLateness` and `tests/system/test_rebalance_writers.py`.

**Left.** A sensor counts as reporting if it had a record in the last two seconds. With none, as before the gateways first start, the plan goes by nominal rates alone.
