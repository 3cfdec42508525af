# A smaller gateway

## The aim, and the miss

`src/gateway` was to end smaller than the 17,268 lines of 0.8.0, by simplification alone. It had 19,441 when this was written: 14,937 of code, 1,820 of comments and 2,684 blank. No way was found to remove 2,200 without losing a documented behaviour or a measured gain.

| Folder | 0.8.0 | Then |
|---|---|---|
| The top | 3,806 | 4,236 |
| `clock` | 1,553 | 2,041 |
| `door` | 1,454 | 1,591 |
| `late` | 1,672 | 1,731 |
| `live` | 4,758 | 5,465 |
| `outbox` | 471 | 490 |
| `records` | 1,206 | 1,304 |
| `spool` | 1,992 | 2,136 |
| `standby` | 356 | 447 |

## What was tried

| Search | Result |
|---|---|
| Code that never runs | The gateway's unit tests, 520 seeds and the stories were run under `gcov`. They ran all but 257 of the 7,526 executable lines in its `.cpp` files. The rest are calls from the library or a restore, errors, limits, and heads of inlined functions. |
| Functions with no caller | A count of each name's uses in the product found none. |
| Repeated text | The pairs of four or more equal lines in all of `src` are mostly includes and lists of fields. Those in the gateway are loop heads. |
| Code for programs before 0.8.0 | About five lines are left. What else names an old release reads stored spools, notes or tokens. |
| Containers that a library has | A line's list could be a `devector`, which would save about 20 lines on the path of reordered records. It was not tried. |
| [One spool](one-spool.md) | The rules of the marker are written once, but `src` grew by 40 lines. The frames' files needed a `Disk` of their own. |
| Named states for the flags of `Spool` and `MainStream` | This was built, and passed the unit tests and the simulator. It added about 25 lines, and was left out. |

## What is left

The paths that seem to overlap are a quick one in front of a general one: the window before the stamper, the ring before the list, whole runs before single records, and acked verdicts before the log. None can replace its partner. So the gateway will shrink only if it promises less, or is slower.

The run under `gcov` also showed what neither the unit tests nor those seeds reach: `old_names.cpp`, the shedding of late records, and a spool file that cannot be read back.
