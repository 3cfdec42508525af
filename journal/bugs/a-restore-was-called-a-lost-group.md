# A restore was called a lost group

**Who found it.** An independent test of the operator's tools.

**How it showed.** Beside an interrupted `restore --as`, `status` said that three disks were lost, and `replace` blamed a sound node.

**Cause.** Only the reconciler knew that a group which is being restored has no replicas yet.

**Fix.** The survey, `replace` and `drain` pass over such a group too.

**Tests.** `test_interrupted_restores.py`.

**Cost.** None.
