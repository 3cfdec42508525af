# Losses that earlier runs left unexplained

A review of the project's own records listed five. The runs themselves are gone, so each was imitated, on release 0.7.0 and on this one. Four symptoms came back, and none hid a loss that was not reported. That shows a cause that suffices, and not that it was the cause then.

## 41,600 samples of 200 merging units were neither saved nor counted

That is 43 ms of each unit. `simulate --sv` sent 200 units at 4,800 a second for 6 s, and the interface's own count of packets was compared with the gateway's totals.

| The sender starts | Unaccounted for, on 0.7.0 | On this release |
|---|---|---|
| With the gateway | 52,612, or 55 ms of each unit | 52,948 |
| Once the gateway is ready | None of 5,760,000 | None of 5,755,200 |

So they came before the gateway had opened its ring, and it never heard them.

## An overloaded run lacked 7,310 final records

A lone gateway of 10,000 records a second was stopped for 0.3 to 0.9 s at a time, for 8 s. The final view lacked 49,160 of 85,060 records on 0.7.0, and 48,300 of 84,920 here. Every one was in the late log.
That is the known issue of a gateway that is [starved for longer than its grace](records-that-a-final-picture-has-passed.md).

## A record that came 250 ms before a kill had no verdict

The bound of 200 ms assumes that the gateway gets a core, and that its acks are prompt. Either can fail.

- A gateway was stopped 300 ms before its kill. It lost frames from 300 ms back, on both releases, and its next run's span covered all 150.
- `bench scenarios/standby-gateway.toml --groups 2 --seconds 10` ran on one core, where acks took seconds. In five runs of this release, records from about 1.6 s before the kill had no verdict. The report counted thousands as stored with no ack, and the survivor of a pair gives no verdict for those.

## 124,587 records of a starved pair had no verdict

[An earlier entry](a-starved-pair-gave-no-verdicts.md) mended two causes. The same benchmark on one core shows a third: on 0.7.0, two runs of five ended with 170,587 and 600,482 such records, all from the end of the run. In the first, exactly so many had not yet been offered when the benchmark gave up. One run of this release had 1,262,400, which were not traced.

To look for a loss, both of a real pair were stopped for 30 to 150 ms at a time, with 4 ms between, for 8 s. They opened 14 and 15 streams. All 80,620 and 81,260 records were in the final view.

## A gateway exited by itself

This did not come back. In twelve benchmarks on one core each, two of them of `long-run`, no process ended by itself. The largest took 1.1 GB.
The gateways that were killed in another run were on a collapsing machine, whose memory we did not try to exhaust. A benchmark quotes the status and the last words of a process that ends, so a recurrence will name its cause.

## A pair that restarts in an outage

Both gateways of a pair were restarted in turn, in each of four outages, with one PMU. Of about 2,000 frames in each of three runs, none was lost. But 160 were `late` on release 0.7.0, and 168 and 272 since.
Each gateway lacks the frames of its own restart, and only one of them can write. To save both sets, the standby would have to hand its backlog to the writer before that seals. That is not built, and `PairThatIsRestartedInAnOutage` is expected to fail.
