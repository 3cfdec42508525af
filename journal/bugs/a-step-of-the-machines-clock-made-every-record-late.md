# A step of the machine's clock made every record late

**How it showed.** Eight system tests failed while a machine's clock was corrected forward by 0.7 s. In one, every read was refused and 7,442 on-time records were rejected.

**How we reproduced it.** A small preloaded library gives a test's processes one shifted wall clock. libfaketime would not do: each process looks at its offset once a second, so they step at different moments.
With `bench` on two groups, quiet or with a deaf gateway, of 16,000 records:

| Correction | Late before | Late now |
|---|---|---|
| A slew of 2% | 0 | |
| One step of 20 to 150 ms | 0 | |
| One step of 700 ms | 9,440 to 16,000 | 0 |
| One step of 1.5 s | | 0, but reads that wait for only a second are refused |

**The product was wrong, in two places.**

1. The gateway rightly followed its wall clock and its sensors. The group rightly kept to its ceiling, for ten times the step. But the replicas then blamed the gateway for running ahead, and closed its stream after the grace.
   The next stream was just as far ahead. A smaller step cost nothing only because each batch was let in before the grace had run out.
2. The audit's new fault then showed frames with two verdicts. Each of a pair followed the step at its own next hearing, up to half a second apart. One saved the frames that the other logged as `future`.

**Wrong guesses.** We expected `future` records, and we suspected the deaf gateway. A quiet run failed just the same. A slew cannot matter, since Linux slews the monotonic clock too.

**Options for the first.**

| Option | Why not, or why |
|---|---|
| The gateway stays with the nodes | Its records would be `future`, which no read shows. |
| The ceiling follows at once if a writer agrees | One bad time service would then seal the future. |
| **A replica whose own wall clock has made the same short jump does not blame the writer** | The batches wait for the ceiling, as those a little ahead always did. Nothing is stored or sealed any earlier, so the model is unchanged. |

For the second, a gateway follows in the same turn if its sensors step within half a second of its wall clock. A device's glitch beside a wall clock that has long been wrong still moves nothing.

**Tests.** The stories `short-jump-of-every-clock-closes-no-writer` and `short-jump-of-one-machine-closes-its-writer`, `SteppedMachine`, `test_corrected_clock.py`, and two audits with `--corrections`.

**Cost.** The frontier may stand still once, for as long as the step and at most 2 s.

**What is left.** The group still takes ten times a step to believe it. So a test that reads `now` with a short wait, or gives a script's record the new time, can still fail in those seconds.
After a step of over 2 s a gateway's records are `late` for as long.

**A third cause, found by CI.** The audit's device makes up the frames of the time that was skipped. A gateway that read those over several turns judged the first before the sensors had come halfway,
and each of a pair changed its mind at another frame. Following any sensor that is ahead would let a glitch move the clock. So while a step may yet be followed,
a frame that seems `future` keeps its arrival and waits. That was for half a second at first, and the simulator's seed 502912 killed a gateway meanwhile: such a frame is in no spool. It is now for the spool's own 100 ms,
so a gateway that is starved for longer can still give two verdicts. `Clocks.FramesThatCatchUpWithAStepOfTheMachineAreNotFuture` fails without that.
