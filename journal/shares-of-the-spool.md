# Shares of the spool and buffer

**The problem.** One group was out for 70 s, and its gateway had a spool of 64 MiB. The spool and the 1 GiB buffer were full after 22 s, and the gateway then read no device at all. A sensor of the healthy group lost 48.6 s, and the totals said `lost: 0`.

**The decision.** Each group has a reserve, and may take four fifths of the common room that is left (`src/gateway/shares.h`). The rule divides both the spool and seven eighths of the buffer. A group that has filled its share of the buffer has its devices' new frames shed. Other writers can wait, so they are still pushed back.

| The same run: 350 PMUs at 1,000 a second in the stuck group, and 50 in the other | Before | After |
|---|---|---|
| A healthy sensor's loss | 48.6 s | None |
| Reads of that sensor | Refused | Answered |
| A stuck sensor's loss begins after | 22 s | 11.6 s |
| `lost` in the totals | 0 | 20,586,200, with its span |
| The gateway's memory | Under 1.2 GB | 616 MB |

Each figure is of one run on a busy machine. The price is in the third row: with a fixed limit, a stuck group has 40 to 60% of the room that it had. So the default limit is now half of the disk's room, and not 8 GiB.

**Other divisions,** judged by their arithmetic and not built:

| Division | Why not |
|---|---|
| Equal shares | With 100 groups, one that is stuck gets 1%, and the rest lies idle. |
| Each may take four times what is free | There is no least share. The fourth group to get stuck has 0.6%. |
| A reserve, and all of the common room | One stuck group leaves a busy group only its reserve, which a short fault may fill. |

**What else a stuck group took from the others.**

- No file of the spool was removed while any group had an older record waiting. A file now goes by its own group, unless a sensor has moved since the file was begun.
- Each review prepared every refused batch for writing again. It now stops at the first refusal.
- Late records past their limit were shed evenly from all groups. The group with the most now gives way.

**Cost.** The usual record pays one test for each 128 offers. Shares of the buffer are worked out only while a quarter of it is in use.

**What is left.** A frame that has waited for its sensor is never shed, since it may be on disk. Over an eighth of the buffer of those, for a group whose share is full, can still fill the buffer.

A restart beside a stuck group had [a bug of its own](bugs/a-restart-beside-a-stuck-group.md).

A clean stop lets any group take all that is left of the spool, since those records would otherwise be lost for certain. The next run's healthy groups then have only memory.

**Tests.** `StuckGroup` and `Shares`.
