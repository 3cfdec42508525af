# A picture was given at a revision whose late records were gone

**Who found it.** A sweep of the simulator's seeds: seed 34872.

**How it showed.** A recent picture at an old revision showed an older record of a sensor than that revision has. It should have been refused as `expired`.

**Cause.** Of the late records from before a kept span, a replica keeps only those that the span's own revisions can show, and refuses earlier revisions. A newcomer had taken a peer's late log for files that never came, and so kept an old span's records without its late view. Damage to the late log does the same. The refusal went by the start of the kept records, though the peer had thinned its late log by a later horizon.

**Fix.** It goes by the start of the span that is kept with its late view.

**Test.** `Merge.NoLaterPictureHasARevisionWhoseLateRecordsAreGone`.

**Cost.** None.
