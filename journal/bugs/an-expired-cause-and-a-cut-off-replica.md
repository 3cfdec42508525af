# An expired cause and a cut-off replica

**How it showed.** `long-run.toml` on 20 hosts fell more than its retention behind, and rejected an effect whose cause was saved. The cause's gateway had never been killed, so it still remembered the verdict.

**Cause.** A cause that has expired from the log is given up once no writer holds it. A replica said so both when the sensor had no writer, and when it only had no connection to the writer.
We reproduced that in a test. The run's logs cannot show that this was its cause.

**Fix.** In the second case the replica sets `stalled`, and the asker then goes on asking. If the writer is dead, its stream is closed after its grace, and the replica says the first.
A replica of release 0.6.0 does not tell the two apart. Ignoring every replica's word would have left the effects of a dead writer waiting for ever.

**Test.** `ExpiredCause.IsNotGivenUpOnTheWordOfAReplicaThatCannotReachItsWriter`.

**Cost.** An effect of an expired cause whose writer has just died waits for that writer's grace, as the frontier does anyway.
