# Commands that ran at once undid each other

**Who found it.** An independent test of the operator's tools, and one of the promises.

**How it showed.** Of two `replace --no-wait` in one group, both exited 0 and one was dropped. `rebalance --remove-groups` undid an operator's drain. Spares that had just filled got a new group.
By reading, two `--add-groups` could take the same spares, and two `--remove-groups` could count one group.

**Cause.** Each command checked, and then asked for a change that the directory made whatever had happened in between. A node's free room was up to a second old.

**Fix.** The request says what was checked: the replacement that was under way, or the nodes that were spares. The directory refuses it if that has changed. A drain that only empties nodes is marked as such in the log, and only such a drain is undone.
A node measures its room when it is asked on behalf of a new group. Room is not in the log, so a disk that fills after that is an ordinary full disk.

**Cost.** The later of two such commands exits 8. A directory or a command of 0.7.0 behaves as before.

**Tests.** `test_commands_at_once.py` and `GuardedChanges.*`.
