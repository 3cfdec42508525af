# A gateway told its own verdict on a key that another slot had logged

**How it showed.** Two gateways in different slots heard one sensor. The second logged a key as `late`. The first then got that key with other values, and said `late` too, where the store
keeps the second's record and the verdict is `conflict`.

**Who found it.** A reading of the code. The simulator had an excuse for it.

**Cause.** A sensor's writer takes a key that it has not judged for new, and did not know that anyone else logs the sensor.

**Fix.** A gateway logs another slot's sensor only in a side stream that the config marks as a rival's (L5). A writer that sees one then looks its rejections up before it tells them, as a pair does.
An ack may come before the config, so it does that too while it has rows of a term that it does not know.

**Tests.** `LoggedByASecondSlot.*`, and `LoggedByOneSlot.*` for what it must not cost. The story `trap-rival-comes-and-goes` has the group's part, and `model/rival.pml` the rule. The simulator's excuse is gone.

**Cost.** A trailing field in `Open` and in a config's streams, and two terms when a gateway first logs such a sensor. From then until they restart, that group's writers tell rejections about `lateness` later,
and drain backlogs more slowly. A node of an earlier release drops the mark from a config that it builds, and the fault may then show as before.

| Considered | Why not |
|---|---|
| Every gateway looks up every rejection | It slows every backlog, for a set-up that is mostly a mistake. |
| Any other gateway's side stream counts as a rival's | Most groups have several gateways, each with its own sensors. |
| The rival hands the record to the writer | It would then be saved, though its gateway was denied the sensor. |

**A fault in the fix.** A tester found a deadlock that stopped every read. A script whose buffer was full of late records could not seal, and their verdicts waited for that seal.
The first guess blamed another new source of the script's, but its inbox is enough. Past a quarter of its buffer a script now goes by what is logged so far
(`LoggedByASecondSlot.AScriptWhoseBufferIsFullOfLateRecordsStillGetsTheirVerdicts`). There it could again [tell its own verdict](a-full-script-told-its-own-verdict.md).
