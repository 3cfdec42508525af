# A newcomer never got its history

**Symptom.** In `sim --unprompted`, seed 438 waited in vain for a new replica's history. With that mended, seed 315 did. In both, the replica that it had copied its base from had other files than the rest, or had died, so the newcomer needed a merge.

**First cause.** The peer had to raise its base for the merge, and had less than a block of log. Such a step goes as far as the frontier, and must wait for the side streams to seal up to there. By then the frontier had moved, and the step was planned afresh. That went on until the log held a whole block. Meanwhile neither replica expired anything.

**Second cause.** The newcomer lacked a rollup that no peer had. It would take a peer's rollups only if they ended at or beneath its own base. But a rollup with late records waits for the earlier ones, so its base had stopped.

**Fixes.** A step that has waited keeps the end that it waited for. A replica with a missing rollup takes a peer's that end at or beneath its late frontier, as it already did for records that it had lost.

**Tests.** `LateView.TheBaseRisesForAPeerThoughSideStreamsAlwaysTrail` covers the first. Only the simulator's seeds cover the second.
