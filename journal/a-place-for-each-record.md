# A place for each record, and cheaper simulated sensors

**The problem.** A gateway's process took about 275 ns a record of `real-fleet`, and the aim was half of that. **The aim is missed: it now takes 0.85,** and three quarters of the gain is the benchmark's own. This follows [one copy, and verdicts in runs](one-copy-and-runs-of-verdicts.md).

**The method.** Two builds ran at the same time on the same four cores of an Intel virtual machine, each with four groups and two gateways. Chains and ranges were scaled to those. The other cores ran compilers. Figures are ns a record, from `perf record` on the clock, which itself adds about a tenth. Equal builds agree within about 2%.

## The profile against the budget

| Three runs | Before (7a733b94) | After | Budget |
|---|---|---|---|
| The simulated sensors, without their thread's system calls | 71, 68, 68 | 37, 36, 33 | 50 |
| The gateway's own code, and the C library | 160, 154, 150 | 150, 144, 141 | 70 |
| Of that, records: judging 38, the cut 22, verdicts 8 | About 78 | About 68 | 40 |
| The kernel | 53, 52, 50 | 54, 52, 52 | |
| **All** | **284, 274, 268** | **240, 232, 226** | |

The lag of pictures and of acks is the same.

## The roofline

A core here runs at most 9 instructions in a nanosecond, and about 6 in such loops. Judging and keeping a record takes about 200, and some 10 ns go on fetching its sensor's two lines. A path that only compared and copied would take about 100, or 22 ns. A cut takes 27 instructions for each record, and about 130 ns went on each run between its start and its verdict.

For each batch there are three sends and three acks, and a wake-up for each ack that comes alone. The kernel zeroes and copies each byte three times, which is 10 ns of its 52.

## What each change gained

| Change | By itself |
|---|---|
| A simulated record's values, jitter, loss and repeat all follow from one hash, where they took sixteen. Eight channels are one vector, and mixed cohorts share one loop. | 70 became 36. On `wide-area` the simulator's cores fell by a third, and in lock step by a quarter. With drifting clocks it is the same. |
| The walks over an acked batch keep each streak in registers. Fields that were stored singly had been read back in pairs, which stalls. | 14 became 8 |
| A table counts its bytes as it grows, and the buffer is added up only if it may be full. | About 5 |
| A backlog's untimed records are saved by their windows, and a new key reads one clock. | `append_many`: 838 and 798 became 614 and 619, in turn. `write` stays at 2,500, most of it for JSON. |
| Only the first sample of a frame is parsed field by field. A report that follows the last needs no division, and offers are written in place. | 200 merging units: 452, 441 and 445 became 394, 381 and 401 a sample. |
| A standby fetches its runs ahead. | Not timed by itself |

The simulated traffic has the same distributions, and tests check that values, loss, repeats and jitter are independent. A given seed draws other records than it did. Arrivals are still offered in order to within a slot, which is now 262 µs and was 250.

## What failed

| Tried | Result |
|---|---|
| **A stretch of cells for each run,** so that a record is written to its own place and a cut scatters nothing. It is the commit "Give each run a stretch of cells to itself". | The cut fell by 4, but judging rose from 43 to 60. A thousand sensors' cells are a thousand cold lines, and the stores wait for them. Rows in order of arrival are one stream, which the processor foresees. |
| A separate way for a record with a trusted clock, with no call in its middle. Never committed. | 36 stayed 38, and `clock-drift` lost 10. |
| Fetching the 2,600 hottest lines of code after each sleep. Never committed. | It cost 5 and gained 6. So a turn does not wait for its code to come from memory. |
| Sleeping through input for 0.7 or 1.5 ms after each turn. Never committed. | It gained 10 and 15, for acks that came 0.3 and 0.8 ms later. It would delay a question about a cause as long, and so a seal. It would also blur the times of acks, by which stragglers are found. |

We also suspected that the machine forbids loads to pass stores, as some guards against speculation do. A small program showed that it does not.

## What is left

- **Turns** take about 75 with the C library, in some 250 functions of which none takes 2. A turn with no message takes 11 µs. Only fewer batches and acks have ever moved this.
- **A pair** cost 1.37 times a lone gateway at three groups, in one run of each. The standby takes about 170, of which 35 are its simulated sensors.
- **In lock step** one group of 6,000 sensors takes 112 in its gateway, against 118, and 439 in all on idle cores. So 120 M records a second, which need 266, were not tried.
- **A sensor's next record could skip its window and its run,** if both caught up later from one line of the cache. By count that gains 15 to 20. It would be a third layer of lazy state in front of the stamper, so it was not built.
- **A sample** passes fifteen checks of 5 to 25 ns each. Making them once for a frame might halve its cost.
