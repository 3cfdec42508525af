# A script that was far from its nodes could never write

**How it showed.** With a round trip of over 100 ms, `write` ended with "the cluster is not answering", while its group ran eight terms a second.

**Who found it.** A tester.

**Cause.** A stream's grace runs from its opening, and its first batch comes a round trip later. A script's grace was 100 ms, so each of its streams was closed before it could be used.

**Fix.** A script's grace is at least two of its shortest round trips, up to a second. It measures them as it asks the nodes for their clocks, before it asks for a stream.

**Test.** `FarScript.WritesThoughARoundTripOutlastsItsUsualGrace`.

**Cost.** A script that is over 50 ms away holds the frontier that much longer when it dies.

**Considered.** Taking a repeated Open for a sign of life would let a writer that never hears of its stream hold the frontier for ever.

The waits for [a far directory](a-far-directory-was-never-reached.md) were too short as well.
