# A fresh cause was taken for expired

**How it showed.** In a simulated run with a short retention and a moved sensor, an effect was `cause_rejected` within a
millisecond, while its cause was being saved.

**Cause.** A replica calls a key expired if it *may* have been: any key below one of its sensor's that has lapsed there, and an automatic key
is below every counted one. The asker took that for the cause's verdict, even from a group that the sensor had left.

**Fix.** It only rules out that one group, and only once no writer there holds the cause.

**Test.** `Causes.OneThatMayHaveExpiredIsAwaitedWhileAWriterHoldsIt`.

**Cost.** An effect of an expired cause waits for the writer's answer, and for a moved sensor for each of its groups.

In the same sweep an effect held the frontier until an idle script woke. The script had answered a question from its new stream, which claims nothing,
and so every replica that knew of no writer in that term seemed to be behind. Only one of an earlier term does now
(`Causes.AWriterWithoutTheSensorDoesNotOutdateTheReplicasOfItsTerm`).
