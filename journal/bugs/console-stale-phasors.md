# The console drew stale phasors, and left five things unsaid

**Who found it.** An independent test of the console.

**How it showed.** A silent sensor's phasors were drawn under the present time. A firing's sensor was left out of 24, or had its channels hidden. "CSV of all found" failed for a derived channel that fitted none. A name with `=` was not found, a step past the end said nothing, and a click left the Phasors tab.

**Cause.** Each part overlooked that case.

**Fix.** A stale record has no phasor. The oldest plotted sensor gives way. The download has only the definitions that fit. Tags that match nothing are tried as a name.

**Tests.** `test_console_truth.py`.

**Cost.** One request for each definition while a search has several pages.
