# Excusing only what the promises excuse

## The problem

A million seeds and an hour of faults had passed, and yet ordinary traffic broke the gateway: a few late duplicates made every picture
take 200 ms, and one returning gateway stopped all reads. The checkers had been written beside the gateway. Each time that one failed on
something which the gateway could not do, the case had been left out or excused. So we took those out first, and ran the old gateway.

## What was spared

| Where | It was | It is now |
|---|---|---|
| Simulator | The default grace whenever P10 was checked | Any grace from 30 ms |
| | No small buffer together with causes | Both |
| | A pair owed nothing for old or late records, and both always heard everything | A record may reach one of the two, or one sooner. Each must end in a log. |
| | P10 held for named gateways, against faults of processes and disks | Also for scripts; and against cut links between nodes, and one node's wild clock |
| | An on-time record might be `out_of_order`, `future` or `unknown`; `invalid` and `overloaded` passed | None of these |
| | `lateness` was 2 ms, so on-time records were never reordered | Up to 30 ms |
| | Any effect might be `cause_rejected` | Not if its causes are saved and came within `lateness` of it, nor if they are reads |
| | Nothing was asked of a run in which gateways failed, but progress in the end | One run in six strikes only gateways. An outage excuses the records that arrived in it or within 100 ms, and every 250 µs the seals must be within the stall bound (P12). |
| `bench` | `out_of_order` was excused after reordering, and `cause_rejected` never looked at | Both fail the run |
| | One dead gateway, or any fault of a pair, excused every missing verdict of the run | Each record is accounted for. A death excuses those that arrived from 200 ms before it until its successor listens. |
| | An outage excused all earlier records, and 500 ms after it | Those that it kept from their acks, and 100 ms |
| | An unlocked sensor, or a gateway whose clock had ever been wrong, excused any rejection | Only within that clock's error, or while it is first measured or an event aims at it |

Two excuses had to stay, although "arrived during the outage" does not name them. A record that arrived just before an outage, or during
a storage fault that runs into it, was never acked, and its stream closes without it. And a record that is overtaken by its sensor's very first,
or that has no time of its own, cannot be known to be missing.

## The old gateway under the new checks

Seeds 1 to 1,000 of each kind. Before, none of a thousand failed.

| First failure | `sim` | `--only storage` | `--only gateways` |
|---|---|---|---|
| A record that one of a pair heard is in no log (P11) | 55 | 129 | 38 |
| A seal stands still past the bound (P12) | 37 | | 249 |
| `cause_rejected`, though the causes came in time and are saved | 7 | 32 | 8 |
| An on-time record is `late` or `out_of_order` (P10) | 1 | 6 | 18 |
| The frontier or the answers never come back | 7 | 7 | |
| All | 107 | 174 | 313 |

`bench` failed `returning-gateway-with-chains` for 255,638 on-time records rejected, 33 effects wrongly rejected and a stall of 3.2 s; and
`held-causes` for a stall of 331 ms. Its own system tests, which are short and have one fault each, all still passed.

## The new gateway under them

Seeds found faults that no unit test had:

- Replicas that disagreed about a writer's silence began one term after another.
- A pair handed the stream back and forth, each taking a seal that waited for a cause for a slow link.
- A spool was not synced after recovery, and a failed read of it was never tried again.
- A stream closed while one of its sensors was moving back to that group.
- A restarted gateway took over before the one that had heard more, and a dead standby's request opened a stream that nobody wrote.

The model of a retired roster (R2) found a fork in the last release; `trap-old-roster-with-a-verified-leaver` is its story.

Some of the new rules were wrong at first, and now excuse more. A clean stop, or a start with an old catalogue, is an outage.
A grace starts again when a cut changes. A gateway that can send and not hear is out, but `bench` grants that only in a run with chains.

| Run | Result |
|---|---|
| `scenarios/traffic`, four at once on 32 cores | No wrong answer. Six of eight keep their stall bound; `held-causes` took 43 ms of 20, and `dead-gateway` 636 of 530 (492 in another run, on a busy machine). |
| `long-outage`, on a busy machine | Stall 497 ms, gateway 124 MB, nothing wrongly rejected. The backlog drained at over twice the live rate; how much over was not measured. The p99, with the stall, was 10.4 ms. |
| `catching-up --groups 4` | Three seconds of backlog were gone within one, after full disks and after a pause. |
| A tenth of `long-run`, for two minutes | 264,000 causal links, none wrong or wrongly rejected |

## What still failed

[Whose silence is it?](whose-silence.md) traces these.

At c4e2179, 6 of 12,000 fresh seeds fail: four stall past the bound (P12), and two make an on-time record late (P10). None gives a
wrong answer or loses a saved record. These are 801389, 801392, 803511, 803783, 809880 and 811984, and they have not been traced.
Those traced before them were mostly a second fault of a gateway within one grace, or a gateway that could not hear.

At f0ff4b5, 10 of 200 drawn scenarios failed (`scenarios/draw.py 1001 --run 200 --jobs 8`), again with no wrong answer.

| Scenario | Failure | Cause |
|---|---|---|
| 1148 | 2,424 on-time records are `out_of_order` | A sensor's clock jumped 2 s ahead while its gateway was cut off. `future` was judged when the backlog drained, so those records were saved. Mended: it now goes by the clock as the record came, with 10 ms of slack and any pause allowed for. A record still counts as newer than it is after a restart from the spool, a step back of the gateway's clock, or a second loss of its stream, and it shares the time of its parcel's last. |
| 1143 | A stall of 1.5 s, of 534 ms allowed | Not traced. A gateway that cannot hear, with chains and lost causes |
| 1056 | 241 records have no verdict | They seem not to be lost. A gateway that cannot hear logs them as `late`, gets no ack and is killed. Its successor finds their keys judged and reports nothing, and `bench` does not look in the late log. In one kept run, 40 sensors had no gap in the view with late records but around the kills; the other sensors were not compared. |
| 1185 | A stall of 749 ms, of 556 | Not traced. Two pauses and a kill overlap. |
| 1177, 1187 | 6,860 on-time records rejected; 3 effects wrongly rejected and a stall of 982 ms | Not traced, and they depend on timing: each passed once at c4e2179, where the four above failed again. |
| 1036, 1042, 1052, 1080 | Stalls of 3 to 269 ms too long | Not traced. The host was short of cores during that hundred. |

### The same scenarios, a round later

At a6de7cd, one at a time on idle machines of 8 cores, 5 of those 200 failed, with no wrong answer. None is traced but 1185.

| Scenario | Failure |
|---|---|
| 1080 | One effect was rejected, though its cause was saved. |
| 1087 | 206 on-time records were rejected. |
| 1042, 1143, 1185 | Stalls of 149 ms of 134, 535 of 534, and 596 of 556 |

Of 200 fresh ones (6001 to 6200) on 5574446, six failed, and a seventh in a first pass that was cut short. By our mistake the full pass, and the last `long-outage` below, shared their machines with another test, whose first runs they spoiled. None gave a wrong answer, and none is traced.

| Scenario | Failure |
|---|---|
| 6045 | One effect was rejected, though its cause was saved; in both passes. |
| 6119 | Over 500 records got no verdict; in both passes. |
| 6200 | 8,151 on-time records were rejected. |
| 6052, 6062, 6077, 6190 | Stalls of 594 ms of 550, 37 of 34, 590 of 580, and 640 of 580 |

| In `scenarios/traffic`, on such a machine | Longest stall in ms: early in the round; at its end | |
|---|---|---|
| `late-records`, `late-duplicates` | 27, 27; 30, 33 | met |
| `late-causes`, `late-duplicates-and-causes` | 47, 46; 55, 47 | met |
| `held-causes` | 27.5; 101, 52 | **missed**: 20 is allowed |
| `dead-gateway` | 493; 493 | met |
| `returning-gateway`, and with chains | 493 with chains; 495, 494 | met |
| `long-outage` | 533.5; 1,216, when the gateway returned, with 96 reads refused | **missed**: 530 is allowed |

In `long-outage` the backlog drained at 1.3 times the live rate, and at the round's end 1.3 to 1.7, where the goal is 3. The live p99 meanwhile was 29 to 45 ms, and then 29 to 116, where it is 10. `catching-up --groups 6` cleared three
seconds of backlog within about one after full disks, and 1 to 1.5 after a pause.

### 816,000 seeds

We began a million seeds from 7000000 on e7a909c, in 21 blocks of 48,000. Four blocks were cut short by power cuts that belonged to another test, and are not counted. Of the rest, 386 failed. None gave a
wrong picture or lost a saved record. None is traced yet.

| Failure | Seeds | For example |
|---|---|---|
| P12: a stall longer than its outages explain | 193 | 7005594 |
| P10: an on-time record is late | 147 | 7001912 |
| After the faults, a verdict never comes, a site saves nothing, or an operator's change does not finish | 32 | 7008500, 7251474, 7968252 |
| A record has two verdicts: `saved`, then `late` | 6 | 7012231, 7172379, 7271171, 7466426, 7896461, 7993667 |
| An effect is `cause_rejected`, though its causes are saved and came in time | 6 | 7096839 |
| The run took too long | 2 | 7171750 |
