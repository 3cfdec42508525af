# Acks that gather

**The problem.** `control-room` and `wide-area` cost 0.62 and 0.66 of 0.8.0's CPU, and the aim is half. Pairs cost 1.38 times lone gateways, and the aim is 1.35. [Untidy traffic](untidy-traffic.md) had shown that only the number of wake-ups matters, so we counted them again.

All figures are from five cores of an AMD virtual machine whose other cores were compiling. The scenarios were scaled to two or three groups, with their chains, subsets and read-back. Builds that are compared ran at the same time on the same cores, where equal ones agree within about 1%. The machine's speed drifted by a third, so compare only within a row.

## Who wakes, and why

From the event rings, for each second:

| A gateway of two groups | `real-fleet` | `control-room` |
|---|---|---|
| Batches | 420 | 690 |
| Turns that cut one | 310 | 410 |
| Turns only for rows, which are mostly acks | 890 | 1,120 |
| Turns only for a timer | 440 | 1,050 |

The three acks of a batch come about 0.1 ms apart, so they woke the gateway twice. Each such wake-up also costs the replica that causes it. The least is no wake-up at all, since the gateway has a timer within a few milliseconds anyway.

## What each change gained

| Change | Before | After |
|---|---|---|
| Acks gather. `real-fleet`: ns a record | 885 | 852 |
| The same: median ack, and p99 of pictures, in ms | 3.2; 3.4 | 3.7; 3.5 |
| The same on `control-room`; on `wide-area` | 1,807; 2,379 | 1,795; 2,385 |

**How long.** After a cut, the gateway reads no message until its next timer. That is for no longer than its instants have lately taken to seal, less 0.3 ms, so a reader who asks meanwhile could not have been served sooner. Nothing gathers unless the records do, so a caller, an effect or a question that waits ends it. A question that comes meanwhile does wait, and that is the price beside the later ack.

**Timing the acks.** The replicas find stragglers by the times of their acks, and the pacer finds a full machine by them. An ack that has lain unread has no time, so it is left out, and one batch in seven is listened for. An ack that comes after the gathering is timed as before. So only a stutter that is shorter than the gathering is seen less often. If acks usually take longer than they may gather, the gateway listens for all.

The kernel's times of arrival would have kept every sample. But a TCP read has only the time of its last bytes, so an ack that another message follows would seem late, and its replica would be penalised.

**The untidy loads gain nothing from it.** There an effect or a question nearly always waits, or the next batch is nearly due. Gathering regardless, with no ack timed, saved 2% on `control-room` and 4 to 5% on `wide-area`.

## A standby in step, which was taken back

A standby polled its sources every 3 ms, repeated its `Open` every 20 ms and asked for the frontier every 20 ms, each in a turn of its own. We put the three on one grid, so that the two requests also share a packet.

| `real-fleet-pairs`, in ns a record | Before | After |
|---|---|---|
| In step | 1,173 | 1,145 |
| In step, with acks that gather | 1,076; 964; 1,236 | 1,039; 922; 1,265 |
| `real-fleet` beside those three runs | | 814; 733; 925 |

That is 1.28, 1.26 and 1.37 times lone gateways, at two groups. In the third run the acks had not gathered, as their median shows. Perhaps each gateway of the pair wrote one group, and no message gathers at one that stands by for any.

The new timing showed two things:

- **A needless takeover,** which is older. A writer that is behind rests for an eighth of its lag. The standby waits for a quarter, but leaves out the first 30 ms, and its request may be 20 ms old. So at 3 of 20 phases it replaced a live writer that was 88 ms behind. Waiting out that rest too mended all 20.
- **A group that stays stuck.** With both changes on aa26cee4, `sim --tier --seed 63` ends with all three replicas recovering, after one was wiped again and again and the others had disk errors. The other 2,119 seeds of the test suite pass. Neither change touches a replica.

So both changes were taken back, until that seed proved to be [an older bug of the tier](bugs/a-tiers-outage-outlasted-a-restart.md). We put them back, and then the story `deaf-standby-opens-nothing` and `StalledStandby.WhatOnlyTheStandbyHeardIsStillLogged` failed. So they are still out, and the takeover is a known issue. They are in the commit "Put a standby's timers in step, and wait out a writer's rests", with the takeover's test.

## Tried, and not kept

| Option | Result |
|---|---|
| After a cut, wake only for the replica that was sent to last. It keeps the acks' times. | 943 ns against 948, and 986 against 999, where gathering gave 905 and 950 |
| No poll of the sources in a turn that is only for messages | Under 1% on all three loads |
| The same, with records that gather for 10 ms | 2% on `wide-area`, and 1 ms on its p99 |
| A held seal behind a long lateness cuts a batch every 10 ms, and not 4; and polls no faster once its picture is overdue | 1.4% on `wide-area`, in one run |
| Turns put off by a tenth of the seal's lag, and not a 24th | No gain, and 1 ms on the p99 |
| Every live request gathers at the nodes, and not only a crowd's | No gain |
| A standby looks keys up half as often; its parcels span 10 ms | No gain from either |
| mimalloc; tcmalloc; a larger thread cache with no fast bins, on `control-room` | 1.00; 0.92; 0.99. tcmalloc's gain is nearly all in the readers, whose heaps are their own program's business. |
| A thread cache that never touches a free chunk | 1.00 on `control-room`, though allocation is 9% of the samples. Whoever touches the chunk first pays for it. |

## Where the rest is

Each row takes one thing out of the scenario.

| `wide-area` without | CPU |
|---|---|
| A second gateway, so that each group has one stream and not one and a half | 0.78 |
| Chains | 0.90 |
| Jitter | 0.90 |
| Rewriting | 0.93 |
| Repeats | 0.96 |
| Losses | 0.96 |

Beside 0.8.0, at two groups, `wide-area` now costs 0.80 to 0.82 of its CPU, in five runs, and `control-room` 0.83, in one. **Both aims are missed.** Two groups are no guide to the whole size, which gave 0.66 and 0.62 before.

No one path is slow. The next design for both loads is the same as before: a cheaper turn, or fewer streams.

## The p99 of `wide-area`

On the default seed it was 63 ms with 0.8.0 and 71 ms with 0.10.0. We suspected the turns that are put off behind a long lateness, and logged each effect's wait and each late cut.

The slow pictures all wait for an effect whose cause is lost or late. Such a cause is given up one lateness after the effect arrives, since the effect's own time may be wrong. So the lag is the effect's delay, of up to 40 ms, plus the 40 ms of lateness. The gateways gave those causes up 0.3 to 1.5 ms after that, and cut in the same turn.

A run has 1,200 pictures, so its p99 is set by a handful of such effects. And [the simulated paths](a-place-for-each-record.md) have been drawn otherwise since 0.8.0, so one seed gives the two releases different effects. Here are six seeds, of 12 s each, on two groups with all the chains:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| 0.8.0 | 69.7 | 66.3 | 65.5 | 66.6 | 67.1 | 66.3 | 66.9 |
| 0.10.0 | 66.6 | 64.5 | 65.3 | 65.8 | 65.0 | 67.6 | 65.8 |

And five seeds, of 5 to 8 s each, with a fifth of the chains and with acks that gather:

| Seed | 1 | 2 | 3 | 4 | 5 | Mean |
|---|---|---|---|---|---|---|
| 0.8.0 | 59.2 | 54.8 | 60.6 | 57.9 | 54.5 | 57.4 |
| 0.11.0 | 64.5 | 56.4 | 59.8 | 61.1 | 58.2 | 60.0 |

So the seed alone moves it by up to 8 ms, and the releases differ by 1 ms one way and 3 ms the other. That does not rule out a rise of a few milliseconds. We changed nothing for it. We could not compare seeds at the whole size, where 0.8.0 needs more cores than we had.
