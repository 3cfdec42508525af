# Between sites, no standby replaced a live writer

**Who found it.** A reading of the rules for takeovers. It was not tried on real processes.

**How it showed.** A standby that hears more sensors than the writer asks to take over after no silence at all. In a group that spans sites, the replicas raised that to 20 ms or more, which a live writer never gives. So those sensors' records stayed `late`.

**Fix.** The allowance for distance applies only to a standby that waits for silence.

**Test.** `Takeover.AnAllowanceDelaysOnlyAStandbyThatWaitsForSilence`.
