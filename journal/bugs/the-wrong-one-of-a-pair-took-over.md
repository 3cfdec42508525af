# The wrong one of a pair took over

**How it showed.** In one simulated run, the gateway that had just restarted won the group, and a record that only the other had heard was rejected.

**Cause.** The one that has heard for longer goes first, but each dated its hearing from when it first stood by. A lost answer had put that off.

**Fix.** A gateway that has been offered records dates its hearing from when it took its sensors on. One that has not may have
sources that wait for it to be ready, and goes by that as before.

**Test.** `Standby.ThatHasHeardForLongerGoesFirst`.

**Cost.** None.
