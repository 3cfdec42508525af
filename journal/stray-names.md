# Stray names

## The problem

A script put a counter in its sensor's name, and wrote 100,000 names once each. A picture has every sensor's latest record, so each picture went from
0.7 ms to 11. Retiring them did not help, nor did retention, which keeps each sensor's last record. Even a reader of `pmu-*` paid, since each of its
reads matched the pattern against every name, and had each group copy its whole picture to find its newest sensor.

That reader now keeps its last few matches, and the group copies one row: about 1 ms. For a reader of everything, the rows themselves must go, and that changes what a picture is.

## Options

| A sensor leaves pictures | Against |
|---|---|
| When its last record is past retention | A breaker that has been closed for a month would vanish. And replicas expire at different moments, so one instant would have two pictures. |
| As soon as it is retired | The manual promised that its last record stays. |
| **One retention after it was retired**, unless it has reported since | With no retention it never leaves. |

The instant is logged with the retirement, so a later change of retention alters no picture.

The groups could have held the list, but a proposer of the last release would drop it from the config. Instead the reader works it out from
[the catalogue of the instant](names-of-the-instant.md), and sends each group its ranges of ids. Fifty ranges cover those 100,000 names.

A reader with an old catalogue must find out. The version of the labels would have told it, but then every rename would stall every live picture, and
fail them while the directory is down. So retirements have a version of their own.

## Results

The same script, one run each on a busy machine, p50 and p99 in ms:

| | Before | After |
|---|---|---|
| No stray names | 0.6, 1.0 | 0.6, 1.2 |
| 100,000, in service | 9.1, 12.3 | 9.8, 13.7 |
| Retired, and past retention | 7.6, 10.6 | 0.7, 1.3 |

Until they are retired they are sensors like any other, and a picture of 100,400 rows takes as long as it must. The nodes still keep their rows in each checkpoint.
