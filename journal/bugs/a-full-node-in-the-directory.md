# One full node took the directory down

**How it showed.** One node's disk was full to the last byte, and the directory's writer stalled for a second. From then on every change exited 5, `replace` included.

**Cause.** A replica that has stopped for a full disk is still verified, so it took the slot. It could not store the log, so it was never in charge, but its heartbeats kept the other two from trying.

**Fix.** A replica that sends no rows does not take the slot. One that has held the slot for 2 s without being in charge gives way, and waits as long again, which also covers a disk that hangs. Its patience doubles each time, in case all three disks are that slow.

**Test.** `ANodeThatCannotStoreTheLogKeepsNoWriterOut` in `tests/unit/directory/faults_test.cpp`.

**Cost.** None.

**What would not do.** Counting the 2 s from when it first asked for the slot would let no writer ever start on disks whose terms take longer than that.
