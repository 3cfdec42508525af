# Getting past a straggler

## The problem

An ack needs every member, so one paused replica stops its group, and one stopped group stops every full picture.
Derecho stalls for the whole pause unless it lasts past a timeout of seconds: we measured 1,990 ms for a 2 s pause.
The goal was 10 ms.

## Options

1. **A view.** The other two agree on a smaller membership in one round trip, with no sync.
2. **A term.** They run the whole wedge, trim and install, with two syncs.
3. **A majority frontier.** Nobody is evicted, and any two rows deliver.

Commit e28bd9f has all three behind a switch. The runs are 6 s of Tidewater's load at 20 groups on tmpfs, with some
replica paused for 300 ms in every 600, taking turns on a 32-core virtual machine. Its host was short of CPU in the
first two rounds, and the first figure for the view is from a run in which even the median rose by half.

| Design | p99 ms | Worst answer at a pause, ms |
|---|---|---|
| View | 15.1, 4.6, 2.9 | 31.6, 6.1, 6.2 |
| Term | 8.8, 6.9, 5.5 | 14.7, 12.2, 8.8 |
| Majority | 6.4, 2.9, 2.6 | 11.4, 3.0, 2.9 |

## Why the view

The majority frontier is the quickest, by the 3 ms that we wait before evicting. But P1 says that an ack
comes from *every member of the current epoch*, and with it the words "epoch" and "member" would mean nothing. With
views, a record saved in quiet times is on three disks, and `status` can say when it is on only two. The view's
eviction fits the 10 ms, so we kept the wording and did not add a setting. One run of the majority frontier on
[separate machines](real-machines.md) was no better than the view's best.

A term costs about 3 to 6 ms more than a view even where syncs are free, and on a real disk two syncs more.

## How a straggler is recognised

A timeout on silence would have to be longer than the slowest sync and the gateway's batch period together. Instead a
replica is timed against its peers: once a majority holds a batch, the third has 3 ms to hold it too. A slow gateway,
or disks that are all slow, then make nobody a straggler, and the same rule catches a pause, a slow link and a slow disk.

The clock for this is the judge's own running time. A replica that wakes from a pause finds every timer overdue, and
would otherwise evict both healthy peers.

A false eviction costs one round trip, and a spell on two copies. It is rare while cores are free: 3 to 32 in a
minute at 100 groups. On a saturated machine it is the rule, and groups spent up to 87% of the time on two members.
