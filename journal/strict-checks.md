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
