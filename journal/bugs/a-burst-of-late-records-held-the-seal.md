# A burst of late records held the seal

**How it showed.** In `scenarios/traffic/held-causes.toml`, reads stalled for 34 to 43 ms where 20 are allowed.

**Cause.** Causes played no part. 200,000 held records came at once, and the seal waits until the source has been read, since
on-time records may be behind them. The late lane logged them in those same turns, which doubled the wait.

**Fix.** The late lanes wait while the sources are behind, but for 100 ms at most, so that a source which is always behind
does not stop them.

**Tests.** `Pressure.ABurstOfLateRecordsIsLoggedOnlyOnceTheSourceHasBeenRead`, and `Pressure.ASourceThatIsAlwaysBehindDoesNotStopTheLateLane`.

**Cost.** A late record's verdict may come 100 ms later.

**What remains.** The burst still has to be read, at about 100 ns a record, so that scenario stalls for 19 to 29 ms and can still fail.
No rule can end that wait. A source is a queue, so an on-time record may lie behind the burst, and a gateway cannot know until it has
read that far. A seal that moved meanwhile would make the record late, which is worse than a stall.
`Pressure.AnOnTimeRecordBehindABurstOfLateOnesIsSaved` has the same burst as the test that is expected to fail, and no gateway could pass both.

**Considered again, and not changed.** A gateway that wakes from a long pause could leave its streams closed until it has read what its sources kept. That would end its second stall, but every record that
reached it on time in those two seconds would be late. We chose the stall.
Three other waits are for something that cannot be seen. An idle script cannot be told from one that is about to send a record, nor a dead gateway that raised the lateness from one that is restarting.
A standby that does not hear a device cannot tell whether the silent writer does.
