# Finding gaps, and making a bundle

## The problem

A final answer gave no sign of what it lacked: an export of eight PMUs wrote six files and said nothing. A notice beside every range and
summary must cost little beside the answer, and a summary of an hour opens almost no file.

## Gaps

| Option | Why not |
|---|---|
| Stream the range, and look at the stamps | An hour of 400 sensors is 1.4 billion records. |
| Compare each index's count with the rate | A missed report and a doubled one cancel, and clocks drift. |
| Keys: the greatest less the least | A device that stops counting while it is off has no gap in them. |
| **Keep each sensor's longest step in the index** | Chosen. It needs no rate, which can change later. |

A node answers with *stretches*, not gaps. Those of several pages and groups join in any order, so a sensor that moved needs no case of its
own, and a stretch may reach past the span, so no block is opened at an edge. A record is a stretch of no length. That gave the upgrade
for nothing: an older node ignores the new field and sends records. We first put the steps in the plan of channels, which readers refuse
to get back from an older node; every export would have failed until the last node was upgraded.

A sensor with no rate has no gap in its records, only an absent gateway. We expected the config's closed streams to show that, but
closing clears their claims. So the config keeps 16 KB of absences. They can be forgotten, which is why a gap says whether it is `final`, and
why a bundle's check against the store demands only those.

## The bundle

800,000 records make 138 MB in 1,200 files. Pages are printed and sensors written on eight threads, and each file is summed as it is written.
We first kept the pages for both (dc3f927). That took 1.35 GB for 12 million records, which the limit counts as 0.29 GB. Now the CSV is
printed as the range goes by, and only each sensor's own columns are kept: 0.82 GB, and 3.1 s in place of 5.4, for the same bytes.

To make them durable we first called `syncfs` once (dc3f927), taking 1,200 syncs for the slow way. It waits for everything that anyone has
written to that disk. Seconds on a busy machine, alternately:

| | Alone | After 1 GB of other writes | Worst seen, cause not traced |
|---|---|---|---|
| `syncfs` | 1.30, 0.59, 0.48 | 0.85, 0.63, 0.58 | 2.75 |
| Start each file's write-back when it ends, then sync them side by side | 0.58, 0.67, 0.57 | 0.49, 0.44, 0.42 | 0.67 |

The manifest is `sha256sum`'s format and the signature is `openssl`'s, since evidence that only its maker's program can check is weak.
