# Alerts and diagnoses named the wrong cause

**How it showed.** Two substations had a PMU at one private address, and the live one hid the dead one from `DeviceDown`. A lateness of 5 s made `FrontierStalled` page for a healthy cluster.

**Cause.** Each rule had been written for one story. We read every rule and every diagnosis of `status` again, asking what else makes it true and what can hide it.

| What | Was wrong when | Now |
|---|---|---|
| `DeviceDown`, `DeviceRefused`, `FramesMissing` | Two sites used one address. | They group by dataset and slot too. Grouping by instance would page when one of a pair is down. |
| `FrontierStalled` | The lateness was over a second; or one node's clock was far behind, and its negative lag hid a stall. | It subtracts the lateness, and leaves such a clock out. `GroupClocksBehind` and `ClockBehind` name it. |
| `GroupDown` | A dataset was dropped, or an archive finished, while a node was down; or one copy of a finished archive failed. Sound archives have no series, so they counted as missing. | It needs two replicas that are known to be bad, or a group that is live or the directory. |
| `DiskFilling` | A replica that had not measured its disk gave zero. | Zeros are left out. |
| `ReplicaSlow` | A newcomer was copying. | Its text says so. |
| `status`: what holds the frontier | One slow clock gave the least lag, so nothing seemed held. | It goes by the middle clock. |
| `status`: a full disk | It was blamed while two nodes were down, and not blamed beside a failed disk. | It is blamed where room would help. |
| `status`: a spare will take over | The silent node had no replica, the directory was down, or the spare had never been enrolled. | Each has its own sentence. |

**Cost.** Two more labels on each device series, and one more gauge for each live replica. `GroupDown` still pages if a dataset is dropped while two of its nodes are down.
