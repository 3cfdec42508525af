# A spool's file and its marker vanished together

**How it showed.** A file of records was removed or cut between entries, and the marker that listed it was removed or cut too. No span was reported, or one
that began after those records. Removing the marker alone also hid a kill's last 200 ms.

**Who found it.** The fuzzers of spools. Their check was narrowed at first, and the fault was left as a known issue.

**Cause.** No marker is what a clean end leaves, and one with no list is what earlier releases leave. A damaged one was taken to cover its own run,
though that may have inherited older files.

**Fix.** An empty file, the witness, is made after the marker and removed before it. A witness with no whole marker spans all from 1970, since nothing
tells how old the records were. That holds for the records that wait for a sensor too, and for a spool that is taken over.

**Tests.** `HarmedTwice.*`, `Spooled.AKillIsSpannedThoughItsMarkerIsRemoved`, `TakenUp.AWaitingFileIsSpannedThoughItsMarkerIsHarmedToo`,
`TakenOverSpool.PassesOnThatItsMarkerIsGone`, `test_a_file_that_is_removed_with_its_marker_is_reported`. Both fuzzers now demand a span while the witness is there.

**Cost.** Two empty files, and two more syncs of a folder at a clean stop. A marker whose list is torn by a loss of power now gives that long span too.

**Considered.** Doubting every marker with no list, and all files with no marker, would raise a false alarm at each upgrade, and miss a spool of one file.

**What no fix can do.** If the witness is removed as well, as with the whole folder, nothing is reported (`test_a_spool_that_is_removed_whole_is_reported`, expected to fail).
Take a run that starts, hears frames and stops, all while the cluster is out. It has changed nothing but its own disk. Once its files are gone, disk and cluster are byte for byte as if it had never run,
so the next run must say the same in both cases. A witness in yet another folder only moves that line, and a span at every start with an empty spool would be a false alarm for each new gateway.
For a sensor with a rate, `gaps` lists the span all the same.
