# The last check of 0.11.0

**An independent record** of clients' requests under kills, pauses, cuts and old or empty disks ran 28 times, six of them on the final product, and its checker noticed all 27 planted errors. It found no lost record and no changed answer. One final run had 1,554 late frames while benchmarks starved its mock devices; they were in the late log, and the seed passed afterwards. The record does not cover timing, unsynced writes, full disks, forced recovery, S3 or IEC 61850. The same tester found six bugs, of which [one is open](../docs/known-issues.md#a-relays-gap-ends-early-if-a-script-moves-it).

**The audit** ran side by side on one machine, at a load of up to 220.

| Seed | Options | Verdict |
|---|---|---|
| 811403 | `--tier --rollups` | Kept every promise |
| 811404 | `--classes --triggers` | The same. A script took 80 s to move its sensors to another class. |
| 811405 | `--bridges --power-loss --clocks-apart` | The same |
| 811408 | `--drills` | The same |
| 2116805 | None; then all of the first three rows' | The same, both times |
| 811406 | `--upgrade-from` 0.8.0 | **No verdict, twice.** First the old program had no Python package beside it. Then, with the new package in its place, a second fault asked the old command for a field that it lacks, and left a site down. The audit now asks the upgraded one. |
| 811407 | `--corrections --timed` | **Broke P8 and B10,** which need cores to spare. No promise of an answer was broken. |

B10 is not only the load's doing. While a pair's writer hears no frame and its standby hears all, pictures trail by the audit's lateness of a second, and some of its many reads are shed as `overloaded`. `--timed --only split_frames` shows that in 0.10.0 too.

**Benchmarks on a host that withheld cores** failed or were far off: `chaos`, `real-paths`, `uneven`, `light-gateways`, `stragglers` and `million-sensors`. [Performance](../docs/performance.md) has the repeats of three. A backlog behind 20,000 chains a second caught up on 32 cores: the worst picture took 3.1 s, and the median 2 ms.
