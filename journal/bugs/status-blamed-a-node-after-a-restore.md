# `status` blamed a sound node after a restore

**Who found it.** An independent test of the operator's tools.

**Cause.** A group that has just started waits for a client to confirm its clocks. `status` put any lag that it could not explain down to the member that held least, though all held the same.

**Fix.** It says what the group waits for, with the kind `clock` and no node.

**Test.** `Diagnose.BlamesNoNodeWhileAGroupAwaitsItsFirstClient`.
