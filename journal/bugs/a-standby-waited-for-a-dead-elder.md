# A standby waited for a dead elder, though there was no stream to take over

**How it showed.** Simulator seed 659 broke P12 once uptimes began to outlive a process, which changed what every seed draws. The
bug was older. A restarted standby asked for a stream for 400 ms and got none, so it never heard of a move, and held another group's seal.

**Cause.** A standby that has only just started gives way, for a grace, to one that had heard more and has fallen silent. That was its own
dead forerunner. The rule did not ask whether the stream that both wanted to replace was still open. It had been finished, so
nothing held the frontier for anyone.

**Wrong guess.** That the same day's change to following a moved sensor had caused it. The commit before that fails the seed too.

**Fix.** Nobody gives way once that stream is closed. Test: `Standby.WaitsForNoDeadElderOnceTheStreamIsClosed`. It costs nothing.
