# A cause was saved after its effect had been rejected

## In an archive

**How it showed.** The simulator's sweep: an effect was `cause_rejected` after 70 ms, and its cause was saved 50 ms later.

**Cause.** An idle script has no stream in an archive, and its request for one was held up. The effect waited only for its own gateway's grace, which says nothing of another's.

**Fix.** In an archive it waits 4 s for a cause with no writer, as it did for a writer that had gone. No frontier waits meanwhile.

**Test.** `Causes.OneIsAwaitedFromAnArchivesIdleScript`.

**Cost.** There, an effect whose cause was never written gets its verdict after 4 s, and not 0.1 s.

## After a gateway's grace, which cannot be mended

A benchmark's checker found this one. A gateway is away past its grace, an effect names a record that it holds, and it saves that record on its return
(`ReturningGateway.NoEffectIsRejectedWhoseCauseItThenSaves`).

Until it returns, that run is the same as one in which it never does. There a timed effect must give up the frontier, or one dead gateway would stop
all reads for good. Once the frontier has passed it, P7 rejects it, and P5 forbids saving it before. So it is rejected in both runs.

| Option | Why not |
|---|---|
| Wait until the cause would be late | A cause with no time never is. And in one group the waiting effects hold the very frontier that would make it late, so the window only moves, while every picture waits. |
| Reject the cause too | It loses a sound record, to make an error message true. |
| An untimed effect waits for ever | Its sensor's later records wait behind it, and its script never ends. |

No picture is wrong, and the effect is in the late log. Its error now says to retry the cause under its own key, which shows whether that was saved.
